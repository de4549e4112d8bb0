# A secret that was moved ahead of its rules was published

**Found by** a model testing the client with everyday commands.

**How it showed.** In a project, `mv * .[!.]* ..` sent `credentials.json` to everyone, beside the `.vouchignore` that lists it.

**Cause.** Any move from a path that a rule matches counted as the wish to share, and only new files waited for rules.

**Fix.** A file that keeps its name is not freed if a subdirectory's rule picks that name out. A wait alone would have missed `mv * ..` with the dot files moved by a later command.
Where a move must go on meaning "share it", from under `*` or under the folder's own rules, the file waits up to 2 s for the rules beside it while its job goes on.

**Cost.** `mv paper/final.pdf out/`, where `paper/.vouchignore` has `*.pdf`, needs `accept`, and `status` says so. A copy or a new name still syncs.

**Test.** `TestAFileThatIsMovedAheadOfItsRulesStays`, `TestAFileThatIsMovedFromASubdirectorysRulesSyncsIfThatIsMeant`, `TestAProjectsRulesKeepBackWhatIsMovedAheadOfThem`.

## A queued file that is moved to an ignored place

**How it showed.** During a pause, `echo secret > k; mv k private/`. The file was sent and then deleted, so history had it.

**Cause.** Only a change of the rules looked at the queue.

**Fix.** The move drops the file's ops if no commit has had one. Its deletion is still sent, since after a restart nothing says whether the creation had left.

**Cost.** History lacks that file's earlier saves. The names of queued directories still leave. If a creation did leave unanswered before a restart and a later save did not, the deletion loses and the file comes back.

**Test.** `TestAMoveToAnIgnoredPlaceStopsWhatIsQueuedAndHasNeverLeft`.

## From beneath the rules

A model testing the fix moved files out of a directory that a rule `sec/*` one level up ignored, and then the rule. They left at once, since only rules in a file's own directory were waited for.
Now those of any subdirectory above it are, which makes such a move up to 2 s later in a script. `TestAFileThatIsMovedAheadOfTheRulesAboveItStays`.
