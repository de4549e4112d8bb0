# A killed producer was missed if the writer was one process deeper

**Found by** a model testing a device's integrity.

**How it showed.** `producer | (gzip >out)`, `producer | ./script` and `gzip < <(producer)` published half a file. So did a killed child that stored through an inherited mapping.

**Cause.** Only the writer's earlier siblings and its parent were searched. A child with no descriptor sends no FLUSH.

**Fix.** The search climbs while an ancestor has the same pipe, takes in children, and follows the descriptors of `<(…)`. A dying fork waits for its pages to be written, so each mapped write looks for the opener's forks that are ending.

**Cost.** A few more reads of `/proc` for a writer whose input is a pipe, and one for each write of mapped pages.

**Test.** "killed before a subshell", "killed in a substitution" and "a fork dies with the mapping" in `TestOnlyWhatAProgramEndedOnPurposeSyncs`.
