# Filters of a held file synced, and strangers with its bytes were held

**Found by** a model testing the fixes to finished saves.

**How it showed.** `sed -i` or `gzip` of a held dump replaced the good file for all. So did a copy of an empty held file, or any append to one. And once anybody had read a held file, each save of the same bytes was held.

**Cause.** The only evidence was equal bytes, with one bit for "somebody has read it". Empty files were left out, since any two are equal.

**Fix.** A file is held if its program, or a producer, had a held file open for reading while it was open. Equal bytes count only within the job that read the original, and bytes that cannot be read are doubt. No append releases an empty file. Holding all that a reader writes afterwards was rejected: `cp -r` and an editor would be held for good after one look.

**Cost.** `grep -r` or `tar` over a held file has its output held. A download that was held while empty needs a new save or `accept`. A program that closes its input first is [followed since](052-held-file-escapes.md).

**Test.** `TestWhatIsMadeFromAHeldFileIsHeld`, `TestReadingAHeldFileHoldsNoOtherWork`.
