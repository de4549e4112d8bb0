# An editor's next save replaced a colleague's restore

- **Who found it:** a model testing everyday work, with the two below.
- **How it showed:** a colleague undid an editor's save with `vouch restore`. Its next save replaced that, with no conflict copy.
- **Cause:** a program is current on content that it has read, and the restored bytes were those that it first read.
- **Fix:** a colleague's revision that directly follows this device's save, and has the content that the save was built on, counts as new. A program that holds just those bytes is still current.
- **What is left:** a restore that arrives together with other revisions, or is followed by a colleague's move.
- **Cost:** a reader of the first bytes makes a conflict copy if another program here saves over the restore first.
- **Test:** `TestAColleaguesUndoingOfASaveLeavesItsProgramStale`.

## A prompt that shows git's status

With `$(git status --porcelain)` in the prompt, `git reset --hard` after a colleague's commit made a conflict copy. Git hashes the working files, and a shell has read whatever a command that it takes in has.
A command of git or Mercurial that only reports now reads for nobody else, unless it is hidden (`TestAPromptThatShowsGitsStatusHasReadNoFile`).

## A child that saves what its parent only wrote (open)

A program that made a file, and later hands new text to `tee` or an encoder, replaces a colleague's edit. Binding a child by its parent's saves would end that.
But those are also the calls of a build tool that writes a placeholder and later runs a generator, which must replace what it finds, and the fault campaign checks that it does. No code was tried.
Such a save [now bears a mark](../staleness-by-the-device.md): `TestTextThatAParentHandsToItsChildIsMarked`.
