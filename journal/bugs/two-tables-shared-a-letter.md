# Two tables shared a letter

- **Found by:** a model, by reading. No release had either.
- **How it would show:** the sweep of old moves deletes the saves that await their programs' ends, and a start reads refused renames as such saves.
- **Cause:** the test against that passed over a line that declares several tables.
- **Fix:** refused renames have another letter.
- **Test:** `TestNoTwoTablesShareALetter`.
