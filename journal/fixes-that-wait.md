# Fixes that wait

These were written, and not tested enough to land. Apply one with `git apply -3`, and delete it here when it lands.

| Patch | Mends | Needs first |
|---|---|---|
| [filtered-saves](filtered-saves.patch) | A late failure does not mark what was filtered from its save | A run of `test/apps` |
