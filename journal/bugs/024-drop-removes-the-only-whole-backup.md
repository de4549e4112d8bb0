# A `drop` that refused had already removed the only whole backup

**Found by** a model testing the operator's tools.

**How it showed.** A page of backup 2 had rotted. `drop --keep 1` exited 1, after removing backup 1.

**Cause.** Manifests were removed before the kept backups were read. With a rotten block in place of the page it was worse: `drop` exited 0.

**Fix.** Before it removes anything, `drop` reads the pages that it will need, and checks what a kept backup does not share with those that go. If no kept backup passes and one that would go is whole, it refuses.
Damage that they share is no reason to keep the older one.

**Rejected.** Verifying a kept backup in full, which would read the whole archive at every daily `drop`.

**Cost.** `drop` reads about one backup's changes for each that it drops, and the pages of block names twice.

**Test.** `TestDamagedBackups`, with a rotten page and a rotten block.
