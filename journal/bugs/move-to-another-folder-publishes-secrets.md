# A move to another folder published a project's ignored files

**Found by** a model trying everyday commands.

**How it showed.** `mv proj ../archive/` published `.env`, `*.key` and `secrets/`, whose rules were at the top of the first folder. `cp -a` did too. So did `cp -al` for an editor's backup such as `.env~`.

**Cause.** A rename between folders fails with EXDEV, so the program copies, and a copy was a new file. A link from a temporary name was always taken for the end of a save.

**Fix.** The refused rename is remembered for as long as its source exists. Each thing that is then made at its target stays if the rename would have kept it. With no rename to go by, a likely secret stays if its writer, or that one's job, has opened an ignored file of the same name. A link that keeps a temporary name, or only adds to it, stays.

**Not done.** Keeping every copy that has an ignored file's name. `cp -r build ../delivery` is how ignored results are published.

**Cost.** A copy of an ignored `tokens.json` under that name needs `vouch accept`. A copy of a plainly named secret still syncs, as the manual says.

**Tests.** `TestWhatARenameWouldKeepStaysInAMoveToAnotherFolder`, `TestACopyOfALikelySecretUnderItsNameStays`, `TestALinkToAnIgnoredFileStays`.
