# A mistyped command emptied a file for everyone

**Found by** a model testing the client with everyday scripts.

**How it showed.** `nosuchcommand > out` and `nosuchcommand | sort > out`, in bash and dash, 50 times of 50.

**Cause.** A fork whose exec fails is still a shell, so it passed for a subshell whose last test was false. dash does not even fork: it opens, complains and closes, as it does for `: > out`. A producer that short is gone before the writer opens its file.

**Fix.** A subshell's failure is doubt if its code is 126 or more, or it only emptied the file. dash is told by its complaint: it wrote 20 to 512 bytes elsewhere, and none to the file. The shortest complaint has 20,
and the trace of a command that writes nothing has fewer. A file that is left empty by the reader of a shell's pipe, whose producer was never seen, is held.

**Cost.** A read of `/proc/PID/io` at each open that destroys content. Of 57 healthy command lines in two shells, chosen mostly for leaving a file empty, 7 runs of 114 were held by this and [the rule for loops](051-deeper-producer.md):
`( [ -e missing ] && cat in ) > f`, `exec 3>f; echo message; exec 3>&-` and a loop that ends in a failing `ls`, in both shells, and `grep nomatch in | tee f` once.

**Test.** "a mistyped command" and the three after it in `TestOnlyWhatAProgramEndedOnPurposeSyncs`, and six stories in `TestJudge`.
