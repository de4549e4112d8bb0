# Fixes that wait

These were written, and not tested enough to land. Apply one with `git apply -3`, and delete it here when it lands.

| Patch | Mends | Needs first |
|---|---|---|
| [busy-files-and-copies](busy-files-and-copies.patch) | `issues/busy-temporary-files`, and five scripts of `issues/copies-of-ignored-files` | It fails `TestEverydayProgramsSyncUnaided/sqlite3` with a needless quarantine |
| [filtered-saves](filtered-saves.patch) | A late failure does not mark what was filtered from its save | A run of `test/apps` |
