# A failing disk undid changes without a word

- **Found by:** a model, by reading. It then showed on the real programs.
- **How it showed:** a rename, a deletion and a `chmod` succeeded just as the disk failed. A restart undid them, and nothing said so.
- **Cause:** the notes outside the state were written only once the index had the change, since a note that it lacks is the sign of a rollback.
- **Fix:** while the index cannot be written they are written all the same, and say so. A start names those that the index never got. Saves are left out: the store's journal has them.
- **Tests:** `TestChangesThatAFailingDiskNeverRecordedAreNamed`, `failed-disk-undoes-changes-without-a-word`.
