# A rule did not stop a file that had never left

**Found by** a model trying everyday programs.

**How it showed.** A key was copied in during a pause, `*.pem` was added, and the key left on resuming. `rm .env; cp real.env .env` published the real file, though with a second's pause it stayed.

**Cause.** A queued file counted as syncing already. A file made just after a deletion continued the deleted one's history without asking the rules.

**Fix.** A change of rules takes back the queued ops of files that the servers have never had, and that it newly matches by any name that they would have had. Where a new file would be ignored, it continues the one that just left only if the same program made both steps.

**Cost.** A script that removes and copies a matching file, which had gone on syncing, now deletes it for others. An op that is in flight is not taken back.

**Tests.** `TestANewRuleStopsWhatIsQueuedAndHasNeverLeft`, `TestAMatchingFileThatAnotherProgramMakesAfterADeletionStays`.

## Moved away, and made anew by a shell

**How it showed.** `mv .env .env.old; cat real > .env` published, if `.env` had synced before its rule.

**Cause.** A shell opens a command's output before the command reads anything, so its file always continued the moved one, for the sake of `mv f f.bak; sed … f.bak > f`.

**Fix.** That is decided when the save ends, or is marked by an fsync and close. If nobody has opened the moved file by then, the save is a new, ignored file.

**Cost.** `mv f f.bak; generate > f` deletes a matching `f` for others, as `rm` and `cp` do. `status` says so.

**Test.** `TestAShellContinuesAMatchingFileOnlyIfItsCommandReadsThat`, `TestAMatchingFileThatAScriptMovesAwayGoesOnOnlyIfItIsRead`.

## The rule goes while the shell's file is open

**Found by** the seeded search for leaks: 4 seeds of 2,000.

**How it showed.** `mv .env old; make-secret >.env` was published if a colleague removed the rule before the command ended.

**Cause.** The rules were asked again at the close.

**Fix.** Those at the open decide, unless the file has been moved since. It costs nothing.

**Test.** `TestAShellsNewFileStaysThoughItsRuleGoesWhileItIsOpen`.

## The queue was judged again only when a rules file changed

**How it showed.** With `/app/settings` as a rule, `mv new app` during a pause let `settings` leave. So did a colleague's rule in a `.vouchignore` or a directory that this device had also changed while away.

**Cause.** A move changed which rules reach a file, and nothing looked. The colleague's file could be shown only after this device's own op for it was answered, and that left in one commit with the secret.

**Fix.** A move already worked out the rules that a directory loses. The same subtraction the other way gives those that it gains, and only then is the queue read. At the end of a catch-up, rules files that are
known but not shown are fetched and applied to the queue.

**Not chosen.** Judging each creation as it leaves. A large file's blocks go before its op, and conflict copies and resent work would need a stored exemption.

**Tests.** `TestAQueuedFileStaysWhenItsDirectoryIsMovedIntoARulesReach`, `TestAColleaguesRuleAppliesThoughThisDevicesChangesKeepItFromArriving`.
