# A save whose every call succeeded was taken back

**Found by** a model testing the client's bytes and its disk.

**How it showed.** The disk was full for a moment in the midst of one large `write`. The kernel returned a short count, the program wrote the rest, and `fsync` and `close` succeeded. The old content came back.

**Cause.** One failed piece spoiled the draft for good.

**Fix.** A draft keeps the bytes of each failed write, and is spoiled only if its writers leave before those very bytes have been written at that offset.

**What else was considered.** Clearing the failure when the range is written again, as the report proposed. A script that ignores a failed `echo` writes its next line there, and would publish a file with a line missing.

**Cost.** Up to 16 MiB of memory for a draft whose writes are failing.

**Tests.** `TestAFailedWriteSpoilsASaveOnlyUntilItsBytesAreWritten`.
