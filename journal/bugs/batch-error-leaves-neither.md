# A batch that failed on one file left others with neither its last input nor the output

**Found by** a model testing the client with everyday commands.

**How it showed.** `gzip typo f`, or `mv typo f ../other-folder/`, exits with 1. The whole `f.gz` was held, and the deletion of `f` was sent.

**Cause.** Only opening another output counted as going on to other work.

**Fix.** So does a deletion by `mv` or a compressor, which delete a source only once its output is whole. For any program it would not do: a script deletes its scratch files as it fails.

**Cost.** None known.

**Left, and [since fixed](a-failed-jobs-deletion-stood.md).** The same by a program that is not on that list.

**Test.** `TestABatchThatFailsOnAnotherFileSendsWhatItMadeOfADeletedOne`.
