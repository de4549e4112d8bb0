# Swapping two names made a conflict copy with no race

- **Who found it:** three models, testing names, a record of clients, and the operator's tools.
- **How it showed:** three `mv`, or `RENAME_EXCHANGE`, or a link to a name once known, made the swap itself or the next save a conflict copy.
- **Causes:** a synced file that waited under `tmp` passed for a temporary file begun long ago. An exchange, a link and a directory's move did not carry what the program knew. And its old record of a path made it stale on a file that it had brought there itself.
- **Fix:** a file that has synced under an ordinary name is no temporary file until it is written again. Every way of giving a file a name carries what the program knew of it, and knowing nothing is carried too.
- **Cost:** none.
- **Tests:** `TestOneProgramAloneMayMoveAnything`, `TestSwappingOwnAndNewerNamesByCommandsIsNoConflict`, and the seeded search `TestRandomPlaysWithoutAColleagueEndAsOnADisk`.
