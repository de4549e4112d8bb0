# A secret that was unpacked ahead of its rules was published

**Found by** a model testing the fixes to ignored files.

**How it showed.** `tar x`, `cp -r` and `rsync` of a project sent its `.env`, which sorts before `.vouchignore`.

**Cause.** Each new file was judged, and sent, as it was closed.

**Fix.** A new file of a program that copies trees waits until that program ends, for at most 8 s, and for rules that are still being written. Such programs are known by name (`settle.BringsTrees`),
since they end when they are done. By behaviour, a renderer that makes a directory and fills it looks the same, and would always be late.

**Cost.** A copy begins to upload when it ends, or after 8 s, and other saves in that folder wait behind it. A single file's copy does not wait.

**Still open.** Rules that come over 8 s after the file, or never, as when the copy is interrupted, or from a program that is not on the list. Nothing tells that an archive has rules further on, so only waiting for the whole copy would do. Keeping its turn,
an hour's copy would stop every other save of the folder; without one, markers would pass its files. Either way a copy larger than the free disk could not be evicted as it comes.

**Test.** `TestAFileThatIsUnpackedBeforeItsRulesStays`, `TestAProjectsRulesKeepBackWhatIsCopiedInAheadOfThem`, `TestEachSaveOfACopierIsARevisionAndLeavesAsItEnds`, and `TestAFileThatIsUnpackedLongBeforeItsRulesStays` for what is open.

## With extended attributes

**Found by** a model testing the client: `tar --xattrs -x` published an `.env` that had one.

**Cause.** tar makes such a file empty, and then fills it. That only adds to a file, so the save had no author, and was not taken for a copier's. The empty file's wait also stood in for the longer one.

**Fix.** Its opener stands for the author, and the wait begins anew. It costs nothing more.

**Test.** `TestAFileThatIsUnpackedInTwoStepsWaitsForItsRules`.

## When the client stops in mid-copy

**Found by** the README, which admitted it.

**Cause.** A stop queued all that waited, and a start after a kill had no job to wait for.

**Fix, in part.** Nothing can tell what the rules would have said. A new file that was still waiting stays, as if once ignored, if its name is one that secrets usually have (`sharing.LooksSecret`).
When the copy is run again and its rules match the file, `status` stops listing it.

**Tried.** Keeping back all that waited would have every interrupted copy need `accept`. Matching words anywhere in the name caught source files such as `keys.js`.
For file managers and scripts, having every program's likely secret wait 2 s worked. But a plain save of `public.key` then stayed behind after any stop in those 2 s, so it was dropped.
It would need to know who made the file's directory, which the client is not told.

**Cost.** Such a name that no rule would have matched, as a test's `*.pem`, needs `accept` after the stop, and after a kill so does one that was in any other short wait.

**Still open.** A secret with an ordinary name.

**Test.** `TestASecretThatIsUnpackedAsTheClientEndsStays`. Real `tar` kept its `.env` back in 7 runs of 7, under SIGTERM and SIGKILL.

## Tried and undone: more for likely names

A likely secret waited up to a minute for its copier, and stayed if that was killed or failed. A model testing this showed both to be worse than what they ended. One `.env.example` in a long `rsync` stopped
every save of the folder for 59 s, and `vouch wait` failed. After Ctrl-C and a second, whole run, or a `git am` that met a conflict, ordinary files stayed for good as "once ignored".
Letting the file wait without its turn would have a marker pass it. `TestALikelySecretOfALongOrFailingCopyHoldsUpNothing` keeps both from coming back.

## How it ended

[Likely secrets now stay by default](../secrets.md), whoever writes them, and a plainly named file is named by `status` once its rule comes. The rule for a client that stops in mid-copy is gone, and the tests of what was open
became `TestALikelySecretStaysAndAPlainOneIsNamedWhenItsRulesAreLate`.
