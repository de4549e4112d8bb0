# A rename was refused after the disk had room again

**Who found it:** a model running the independent check, seed 7108.

**How it showed:** a save's swap failed with `ENOSPC` 0.9 s after a full disk had been emptied.

**Cause:** changes of names are refused while the index cannot be written, which was judged by the last round, and failed rounds are a second apart.

**Fix:** a change that would be refused first tries to sync the index.

**Cost:** on a disk that still fails, each refused call makes one more attempt to write the index.

**Test:** `TestChangesAreRefusedWhileTheIndexCannotBeWritten` now asks at once after the disk has healed, and failed before.
