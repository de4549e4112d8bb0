# A held file's bytes came back, and were published

**How it showed.** `cat held >/outside/x`, and later `dd if=/outside/x of=good`.

**Cause.** Equal bytes were held only within the job that had read them, and that was kept in memory.

**Fix.** The first read of a held file stores its size and hash in the index, and any equal save is held. The hash covers all of it: the two ends, which the older rule compares,
are also those of the good version of a file that was patched in its middle. A second run of the same program may well make the same bytes, so that is only marked.

**Test.** `TestAHeldFilesBytesAreHeldWheneverTheyComeBack`.

**Still silent.** Text that comes back changed, unless it is saved at the held file's own name and is shorter than the last good save. Nothing tells it from a mended file.
