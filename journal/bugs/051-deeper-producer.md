# A killed producer was missed if the writer was one process deeper

**Found by** a model testing a device's integrity.

**How it showed.** `producer | (gzip >out)`, `producer | ./script` and `gzip < <(producer)` published half a file. So did a killed child that stored through an inherited mapping.

**Cause.** Only the writer's earlier siblings and its parent were searched. A child with no descriptor sends no FLUSH.

**Fix.** The search climbs while an ancestor has the same pipe, takes in children, and follows the descriptors of `<(…)`. A dying fork waits for its pages to be written, so each mapped write looks for the opener's forks that are ending.

**Cost.** A few more reads of `/proc` for a writer whose input is a pipe, and one for each write of mapped pages.

**Test.** "killed before a subshell", "killed in a substitution" and "a fork dies with the mapping" in `TestOnlyWhatAProgramEndedOnPurposeSyncs`.

## A producer inside a function, a loop or xargs

**Found by** a model testing the client with everyday scripts.

**How it showed.** `for z in *.gz; do zcat $z; done | sort > out`, with a cut archive, replaced a good file: 20 times of 20.

**Cause.** A subshell's exit with 1 always counted as a last test that was false, and `xargs`'s 123 as an answer. The commands beneath a producer never call the mount, so nobody judged them.

**Fix.** A producer that runs commands is looked at at least every 10 ms, and its newest child is followed. If that failed with a code that is no answer, the producer's failure counts.

**Cost.** Three small reads of `/proc` for each look, while such a pipeline runs. A loop that ends in `ls missing && …` is held. A last command that lives for under 10 ms may go unseen.

**Test.** "a loop's command fails" in `TestJudge`, and "an exception in a loop before tee" in `TestOnlyWhatAProgramEndedOnPurposeSyncs`.
