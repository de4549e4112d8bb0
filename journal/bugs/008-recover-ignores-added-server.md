# `recover` did nothing on a server that was added later

**Found by** a model testing the storage servers.

**How it showed.** The command exited 0 and said "no longer waits", and the empty server went on waiting.

**Cause.** An override clears the reports. A server that is no founder then knows no membership, so it found nobody silent, and spent the override on nothing.

**Fix.** An override waits for a membership. The command waits until every group has a leader, and otherwise exits 1 and names the groups.

**Cost.** The command takes up to 13 seconds.

**Test.** `TestAnEmptyServerThatWasAddedLaterIsRecovered`.
