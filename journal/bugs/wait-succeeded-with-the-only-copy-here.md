# `wait` succeeded with the only copy on its device

**Found by** model testers, from what the manual admitted.

**How it showed.** `cp cut.gz f.gz && vouch wait` exited 0 though the file was held, so `render && vouch wait && poweroff` could end the only copy. A SQLite database in WAL mode with 50 commits in its log was `synced`.

**Cause.** `wait` only named held files, by an earlier decision that scripts should not stop for them. A file's state went by its draft, and such a database has none until a checkpoint.

**Fix.** `wait` exits 3 while a file is held, or if anything but rot went to quarantine while it ran. Items are compared by id, since the clock can step. A database that is open for writing beside a live log is `open`, as is its directory, and is counted so.

**Tried.** Asking whether the log has commits that the database lacks is exact, but reads up to 64 MiB under the core's lock for each `status`. The log's header is enough: the file is open either way.

**Cost.** Scripts that relied on 0 must accept 3. The tests' helpers that only wait for quiet do so.

**Tests.** `issues/untrue-success`, `TestWaitNamesWhatItDoesNotWaitFor`, `TestWaitNamesOnlyWorkThatWasSetAsideMeanwhile`.
