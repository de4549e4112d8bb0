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

## A producer behind a named pipe, `>(…)` or an fsync

**Found by** the manual, which admitted all three.

**Cause.** Only anonymous pipes were followed, and only to earlier programs. An fsync and close skipped the verdict, producers and all.

**Fix.** The search also takes the parent or the next siblings of the fork that runs `>(…)`, and the siblings that write a path which the writer reads. A close after an fsync is no finished save if a producer
that ended the input counts against it, and waits for one whose status is still to come. A pipe that takes only a command's errors is not followed, so `2> >(tee errors)` syncs.

**Failed first.** A producer counted as a log's whenever its output and errors went to one pipe, as under CI, though it fed the writer through a third. Its errors must now go to the pipe that feeds.

**Cost.** Up to ten calls to `/proc` for each program that writes, and some for each near sibling if it has a file open to read. Paths are compared, since asking whether one is a pipe could wait for its disk.
So a copy of a plain file is held too if a sibling that was filling it dies meanwhile.

**Test.** "killed before an fsync", "killed behind a named pipe" and the four after it, and seven healthy twins, in `TestOnlyWhatAProgramEndedOnPurposeSyncs`.

## A producer that has gone before the file is opened

**How it showed.** `jq . f | sponge f` with a cut `f`, or `zcat cut.gz | sponge f`, published the half. (`sort -o` was listed too, but GNU's opens its output first.)

**Cause.** The writer's first call to the mount comes after the end of its input. By then the shell has collected the producer, and `/proc` shows the same as after a success: a pipe with no writer.

**Fix.** A producer that has opened a file here already has a pidfd among the last 64, which keeps its status. Its watch now notes which pipe its output is, and a search that finds nobody looks there.
That counts for the writer's first file alone, and not for a shell's own: `cat list missing | while read …` makes many whole files.

**Cost.** One more `readlink` each time that a program is described.

**Test.** "killed before a sponge", the one after it and three healthy twins in `TestOnlyWhatAProgramEndedOnPurposeSyncs`.

**Left then:** a producer that never calls the mount, as in `curl … | sponge f`, or one behind a filter that does not, as in `jq . f | sed … | sponge f`. Only the process connector hears of its end. That event has no name
and no pipe, so an exception looks like `grep`'s answer, and the previous command's failure like the producer's. Holding every such save would hold every such use of `sponge`.
Such a failure now holds or marks the save, and without the connector `sponge` marks a file that shrank. **Still open:** a hidden consumer with no connector, in the marked rows of `TestNoHalfFileReplacesAGoodOneInSilence`.

## A producer in a script's own pipelines

**Found by** a model testing the client with an artist's scripts: a producer that was killed after a second was missed 12 times of 12.

| Shape | Cause | Fix |
|---|---|---|
| `dump \| ./pack.sh`, where that is `tr … \| gzip >f` | The search stopped at the first level that had a feeder | It goes on from the script's own input |
| `{ echo header; dump \| sort; } >f` | A writer that inherits the file is first heard of when it writes, and `sort` does that last | The producer closes its copy of the file as it takes the pipe, so it is recalled like one before `sponge` |
| `( dump \| tr … ) \| gzip >f` | Only a producer's newest child was followed | So is the pipeline before that |

**Failed first.** Counting a failing exit in the last two. Of 17 healthy scripts with a line such as `ls absent | wc -l`, 11 had their whole output held. The recall for `sponge` had just brought the same fault to 6 of them.
In those two shapes only a death by a signal counts now.

**Cost.** A few more reads of `/proc` at each look at a producer that runs a pipeline.

**Left, and [since fixed](seen-failures-were-excused.md).** An exception in those two shapes, which ends just as `ls absent` does. And `make | gzip >f` whose recipe is killed: a build's output counts as its log.

**Test.** "killed before a script's pipeline", the two after it, and "a group counts what is absent" with its neighbours, in `TestOnlyWhatAProgramEndedOnPurposeSyncs`.

## Gone before a subshell starts the writer

**Found by** a model that followed the manual as a new user. **Open,** and as old as `290fff5c`: 8 of 8 files there and now, as root.

**How it shows.** `dump | (sleep 0.1; cat >f)` publishes a killed `dump`'s half with no mark, if that has fitted in the pipe and gone before `cat` starts.

**Cause.** The search for a living producer climbs to the ancestors that have the same pipe. The search among remembered failures looks only at the writer's own siblings, and the producer is its parent's.

**Not tried.** Climbing there too. By reading, `find missing . | while read f; do convert "$f" …; done` would then count against every output, since each writer inherits that pipe.

**Test.** `TestAProducerThatDiedBeforeItsSubshellStartedTheWriterLeavesNoUnmarkedFile`, marked.
