# A mistyped command emptied a file for everyone

**Found by** a model testing the client with everyday scripts.

**How it showed.** `nosuchcommand > out` and `nosuchcommand | sort > out`, in bash and dash, 50 times of 50.

**Cause.** A fork whose exec fails is still a shell, so it passed for a subshell whose last test was false. dash does not even fork: it opens, complains and closes, as it does for `: > out`. A producer that short is gone before the writer opens its file.

**Fix.** A subshell's failure is doubt if its code is 126 or more, or it only emptied the file. dash is told by its complaint: it wrote 20 to 512 bytes elsewhere, and none to the file. The shortest complaint has 20,
and the trace of a command that writes nothing has fewer. A file that is left empty by the reader of a shell's pipe, whose producer was never seen, is held.

**Cost.** A read of `/proc/PID/io` at each open that destroys content. Of 57 healthy command lines in two shells, chosen mostly for leaving a file empty, 7 runs of 114 were held by this and [the rule for loops](051-deeper-producer.md):
`( [ -e missing ] && cat in ) > f`, `exec 3>f; echo message; exec 3>&-` and a loop that ends in a failing `ls`, in both shells, and `grep nomatch in | tee f` once.

**Test.** "a mistyped command" and the three after it in `TestOnlyWhatAProgramEndedOnPurposeSyncs`, and six stories in `TestJudge`.

## At the head of three steps

**Found by** a model testing the client: `nosuch | sort | uniq >f` emptied the file 4 times in 10.

**Cause.** Only the writer's own pipe was asked whether it had lost its producer.

**Fix.** So is that of the first step that is seen. One that ends just as it is looked at counts as lost: without that, 2 runs of 20 still failed, and with it none of 80.

**Cost.** A quick `grep x f | sort | uniq >out` that finds nothing can be held if it empties a file, as with two steps.

**Test.** "that two steps up" in `TestOnlyWhatAProgramEndedOnPurposeSyncs`.
