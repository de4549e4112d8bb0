# An ignored file left by a link, a temporary file or a subdirectory's rules

**Found by** the manual, which admitted all three.

**How it showed.** `ln .env env-link`, `{ cat .env; echo x; } > rewrite.tmp; sleep 1; mv rewrite.tmp .env`, and a file matched by `app/.vouchignore` all reached colleagues.

**Cause.** A link was a new file. A working copy was known only by a name taken from the ignored one, or by `mkstemp`. Only the folder's own rules were read.

**Fix.**
- A link to an inode that has an ignored name and no synced one stays, also when it is renamed, or renamed over a synced file. A link from a temporary name is how some programs rename, and syncs.
- A file with a scratch name, or the ignored one's and a number, stays until it is renamed, if any of its writers has opened an ignored file, or another program of the same process group has opened one in that directory.
- Each directory can have rules, with the same care as the folder's: new files wait for them, and they outlast a gap. They only add to those above, so a directory that is copied in cannot publish what the folder ignores.

**What else was considered.** Holding every name that looks temporary. `staging.yml` and `index.tmpl` are real files, and Python opens ignored ones whenever it runs.

**Cost.** A file that is really called `tmp.csv`, and is written by such a program, waits for `vouch accept`. `TestLockPatternsBelowTheTopAreSaidToHaveNoEffect` now covers `.vouchlocks` alone.

**Tests.** `TestALinkToAnIgnoredFileStays`, `TestAProgramThatRenamesByALinkStillSaves`, `TestTheTemporaryFileOfARewriteStays`, `TestRulesInASubdirectoryKeepFilesBack`, `TestNewFilesWaitForASubdirectorysRules`.

## A rewrite through an ordinary name

**How it showed.** `sed … .env > out; mv out .env` sent `out` in the milliseconds before the `mv`.

**Fix.** Until the rename it is a plain copy, which must sync. So it waits, as a backup does, for up to 2 s while its job goes on. That concerns a new file whose writer or job has opened an ignored one in
its directory, or whose writer has opened one anywhere and ended. One that keeps its name for longer is a person's copy.

**Cost.** A build that links ignored objects into a new file sends it, and what follows, up to 2 s later.

**Test.** `TestARewriteThroughAnOrdinaryNameStays`. It replaces a marked case that ran `wait` between the two steps, which makes it a plain copy.

## A write through an ignored link to a synced file

**How it showed.** `ln example .env; echo secret >> .env` published `example` with the secret.

**Cause.** An open names an inode, and not the name that led to it.

**Fix.** The kernel may not cache the names of a file that has both kinds, so each open follows a lookup by the same process, which tells. A save that came by the ignored name is held under the synced one.
Parting the two names was left out: programs that link expect one file.

**Cost.** Each use of such a name is a call to the client. A build that rewrites in place an ignored file, which is linked to a synced one, needs `accept`.

**Test.** `TestAWriteThroughAnIgnoredLinkToASyncedFileIsHeld`, `TestOnlyWritesThroughTheIgnoredNameOfALinkedFileAreHeld`.

## Two more writes through a link

**Found by** the seeded search for leaks, once it made links: 25 seeds of 100.

**How it showed.** `: >doc; ln doc x.key; echo secret >x.key` published the secret as `doc`. And an editor whose ignored file had lost its name to a synced one published its text under a link to that.

**Cause.** A file counted as partly shared only once the servers had a name of it. The editor's save was set apart for the inode's first name alone.

**Fix.** A name that is on its way counts too. A save to a file with several names is held if its program takes any of them for an ignored file's.

**Cost.** None for a file with one name.

**Test.** `TestAWriteThroughAnIgnoredLinkToAFileThatHasYetToLeaveIsHeld`, `TestAnEditorsPrivateTextReachesNoLinkOfTheFileThatTookItsName`, and
`TestNoByteWrittenOnlyToAnIgnoredFileIsInAnyRevisionByLinksShellsOrUnsentRules`, which then passed 4,000 seeds.
