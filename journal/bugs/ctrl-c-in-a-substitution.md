# Ctrl-C published a loop's half output if the running command had another output

**Found by** a model testing the client with an artist's scripts.

**How it showed.** `for i in *; do echo "$i $(md5sum $i)"; done > f`, interrupted at a prompt, replaced the good file 8 times of 8.

**Cause.** The shell survives Ctrl-C and closes the file as it always does, so only its command's death tells. A command in `$(…)` has closed its copy of the file by then, and was forgotten.

**Fix.** A child of the shell that has let go of the file is kept until the shell goes on, and its death by `SIGINT` holds the file.

**Cost.** None known.

**Left, and [since fixed](seen-failures-were-excused.md).** A loop of builtins alone, where nothing dies.

**Test.** "Ctrl-C in a loop's $(…)" in `TestOnlyWhatAProgramEndedOnPurposeSyncs`.
