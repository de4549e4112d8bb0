# Fixes that wait

These were written, and not tested enough to land. Apply one with `git apply -3`, and delete it here when it lands.

| Patch | Mends | Needs first |
|---|---|---|
| [seen-failures](seen-failures.patch) | `issues/failed-reads`, and much of `issues/excused-failures` | A better rule: it marks 3 of 24 healthy jobs |
