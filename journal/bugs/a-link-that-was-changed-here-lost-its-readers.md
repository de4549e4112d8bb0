# A link that was changed on the editor's own device lost its readers

- **Who found it:** a model testing everyday use.
- **How it showed:** an editor had `cur/f` open, and its person ran `ln -sfn v2 cur`. A colleague saved `cur/f`, and the editor replaced that with no conflict copy.
- **Cause:** the kernel resolves links, so the editor had known `v1/f`. Only a link that sync changed left a way from there to `v2/f`.
- **Fix:** a link that a program makes, moves or deletes leaves one too.
- **What was rejected:** treating the two alike. Behind a colleague's link any file counts as theirs, which here would set one device's programs against each other. So these ways count only where a colleague's content is.
- **What is left:** moving a directory that holds the link, here or elsewhere, leaves no way.
- **Cost:** a program that has read the old target, and overwrites a colleague's file in the new one unread, makes a conflict copy, by whichever path it came. Each link that is made here takes one of the 16,384 remembered paths.
- **Test:** `TestALinkThatIsChangedHereGuardsOnlyAColleaguesContent`.

Dropping the way by a link as a program takes that away, as sync does, failed a seed of `TestRandomPlaysAfterADetourDestroyNothingUnread`: the link was being moved over its own target. The way stays.
