# Logging a failure freed half an append

- **Found by:** A model attacking [an earlier fix](late-evidence-was-forgotten.md). The sixth release has it too.
- **Showed as:** A program appended half a row, or cut `error-codes.csv` short, then appended to `errors.log` and failed. The half left with no mark.
- **Cause:** One flag stood for every sign of a log, and one flagged file counted as going on from another.
- **Fix:** The signs are three: an append, a log's name and a failure's name. A file that has one which the earlier lacked is no next file.
- **Tests:** `TestLoggingAFailureIsNotGoingOnFromAFileThatLooksALittleLikeALog`, and `TestABatchGoesOnFromEachFileThoughAllLookLikeLogs` for healthy work.
