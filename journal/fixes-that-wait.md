# Fixes that wait

These were written, and not tested enough to land. Apply one with `git apply -3`, and delete it here when it lands.

| Patch | Mends | Needs first |
|---|---|---|
| [queued-leaks](queued-leaks.patch) | `issues/queued-leaks` and `issues/staged-uploads`, whose scripts pass with it | The tests of private files in `test/apps`. It reverses `TestAQueueLeavesInOrderThoughNewRulesCannotBeFetched`, which needs a second reader |
| [seen-failures](seen-failures.patch) | `issues/failed-reads`, and much of `issues/excused-failures` | A better rule: it marks 3 of 24 healthy jobs |
