# Some producers were not found

- **Found by:** Models testing the device's contracts, and trying the faults that this journal admitted.
- **Showed as:** A producer failed, and its half replaced a good file with no mark.

| Route | Cause | Fix |
|---|---|---|
| BusyBox's `sh` | Its executable is no shell's | A program with applets is the one that it was called as |
| `ksh93` | Its pipes are pairs of sockets | It gives them the modes 0400 and 0200, and they are numbered in turn, so they count as a pipe. If the numbers part, the producer is presumed |
| A named pipe from another shell | Only siblings were searched | Every process is, for a real named pipe that no sibling writes |
| `awk` closes its pipe to `gzip`, and fails | A parent whose pipe was already closed counted only if it was an interpreter | Any does but a build tool, since `make -j` gives its jobs an empty pipe |
| `tr a b <held \| sponge f` | The shell's fork opens the input, and shells were left out | A shell's fork counts as a reader |
| A step opens `f.new` to append, renames it, writes and dies | Only a draft made the earlier steps a beginning | That rename begins one |

- **Cost:** A `statx` for each socket that is looked at, and a walk of `/proc` when a file is written from a stranger's named pipe. A file that any parent has piped waits up to 250 ms for that one, as it did if the pipe was still open.
- **Tests:** `issues/unseen-producers`, and the row `a named pipe from another shell` of `TestOnlyWhatAProgramEndedOnPurposeSyncs`.
