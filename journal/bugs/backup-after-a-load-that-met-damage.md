# The backup after a restore lacked a block that the load had found damaged

**Found by** a model testing the operator's tools.

**How it showed.** `restore load` met a rotten block, and `fsck --repair` got it from a device. The next backup copied nothing, exited 0, and was damaged too.

**Cause and fix.** The load counted the damage, but left the note that the archive's newest state was whole. It now takes that back, as `verify` does.

**Cost.** None.

**Test.** `TestDamageThatALoadMeetsIsMendedByTheNextBackup`.
