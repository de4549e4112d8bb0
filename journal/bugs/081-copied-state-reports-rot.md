# A state copied without hard links had healthy files quarantined

**Found by** a model testing the client's bytes and its disk.

**How it showed.** Each file that a colleague replaced or deleted was quarantined as rot, and `cluster status` counted the device as sick.

**Cause.** A plain file with one link was a stray unless it equalled the new content.

**Fix.** The mirror remembers what the spots of each round held before, and a plain file with such content is removed like a link. Only that round excuses it, so an old revision put there later is still a stray.

**Cost.** A crash between a change and its round still quarantines that one file. The campaign's seed 91000008, in the same row, was replayed four times with no violation, so it was not traced. The campaign may have changed what that seed draws.

**Tests.** `TestFilesThatWereCopiedWithoutTheirLinksAreNoStrays`.
