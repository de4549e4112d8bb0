# `folder empty` destroyed a file that was saved while its question waited

- **Found by:** A model testing the operator's tools.
- **Showed as:** The command showed one file of 4 bytes. A member saved 3 MB before the administrator said yes, and that was deleted for good, with exit 0. `drop-history` likewise dropped revisions that were replaced meanwhile.
- **Cause:** Both read the folder afresh after the answer.
- **Fix:** They take the folder's position with the figures that they show. `drop-history` drops no further, and `empty` deletes nothing newer. If the folder has changed by the time of the answer, `empty` changes nothing.
- **Rejected:** Having `empty` go on and keep the new files. History is dropped from its beginning, so reaching its own deletions would drop whatever was saved and replaced during the question.
- **Cost:** A folder in constant use can be emptied only with `--yes`.
- **Test:** `TestWhatIsSavedWhileTheQuestionWaitsIsNotDropped` in `test/e2e`.
