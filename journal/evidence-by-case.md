# The rules about programs, case by case

**Problem.** The manual listed every case of the rules, in 4,700 words on three pages. Each fix added a clause, and a reader could not find the rule.

**Choice.** [One page](../internal/device/programs/README.md) has the rules, the evidence and the limits. The cases are in the tests. These are the lists as they stood then, and they are not kept up to date.

## When a save has finished

A save syncs if the programs responsible ended it on purpose, and it has the end that its format has. Otherwise:

| The evidence against it | The save |
|---|---|
| Shows that it was cut off | Is torn or held |
| Comes before it leaves | Is held. It stays in place on this device, `vouch status` says why, and `vouch accept` or `vouch discard` settles it |
| Comes later, or cannot decide | Syncs with a mark of doubt |

A save that is still queued, offline or behind an upload, has not left. If that one is discarded, the earlier revision may have to come from the servers.

To be sure of a save, write a temporary file, call fsync and rename it. In a script, use `set -eo pipefail`. The rest of this page lists the evidence.

## How a write ends

| The program | The file |
|---|---|
| Is `wget`, and dates it, however its other downloads end | Syncs |
| Calls fsync once and closes it within a second, whatever becomes of it next | Syncs, unless its producer had failed, or it is `dd` and fails |
| Closes it, or exits with 0 with it open | Syncs |
| Closes it, and is then killed by a signal that it has no handler for | Syncs |
| Is killed with it open or mapped, even if it has synced and closed another descriptor of it | Was cut off |
| Exits with 128 and a signal's number, as shells and Java do | Is held. 141, for `SIGPIPE`, counts as success |
| Closes it, and dies at once of a signal that it handles, as Python and `dd` do on Ctrl-C | Is held |
| Exits with an error, with it open or just after closing it | Is held, unless there is evidence that it was complete |
| Got `EIO` or `ENOSPC` from the mount while it had the file open | Is held, unless it exits with 0 and no read failed. After an fsync, only if the program fails |
| Is a fork that is fed by a program whose read from the mount has just failed, as the writing half of `rsync` is | Is held |
| Reads a pipe whose producer is killed, gets such an error, or ends the input by failing | Is held. `SIGPIPE` does not count, nor does a parent that still has the pipe open |
| Empties it for a command that is not found, or for a pipe whose producer ends unseen and gives nothing | Is held |
| Is `wget`, and sleeps for a second without having dated it, or `aria2c`, and leaves `NAME.aria2` | Is held |
| Closes it and deletes it at once, with no fsync, having neither read nor saved it before | Is in no revision if it replaced a synced file, or the program is a compressor or fails within 250 ms |
| Ends with it open, in a way that the client cannot learn | Is held |

An fsync and close end a save even if idle children have inherited the file, unless the program is hidden or the file is mapped. Emptying a file ends the part of others that have it open.
A synchronous write (`O_SYNC`, `O_DSYNC`) is durable, but is no fsync in this sense. Producers are a shell's earlier programs, also when the writer
is in a subshell or a script, those of `<(…)`, a command that writes to `>(…)`, one of the same shell that fills a named pipe, and the writer's own parent,
also behind the shell of a `popen` or a wrapper such as `timeout`. One that was never seen, as before `sponge`, is presumed to be any earlier child of the writer's shell.
That holds a file which shrank, if it was killed, or failed with a code above 1 when the writer had run for 50 ms.
In a pipeline inside a producer, or one that had ended before it wrote to a script's output, only a death by a signal counts.
A parent that ends the input, as `tar czf` does for its `gzip`, must then not fail or be killed within 250 ms, unless it writes another file here first.
A pipe that takes only a command's errors is its log, however that ends.

## A failing exit

An exception, a lost connection and a cut archive all end with a code above 0, so that is doubt. The file syncs only if one of these holds:

| Evidence | Example |
|---|---|
| The program went on to other work: it opened another file here for writing, renamed this one, deleted its source as `gzip` and `mv` do, or came to rest | A converter that fails on its tenth file keeps the first nine |
| The file took the program's errors too | `./build >out 2>&1`, `./build 2>&1 \| tee out` |
| It ends with a whole line, and is a build tool's output or is named `*.log` | `make >out`, `./build >build.log`, `./check \| tee check.log` |
| The program documents the code as a result, or passes it on from its last command | 1 from `diff`, `cmp`, `grep`, `ruff`, `eslint` or `pytest`, `pylint`'s mask, and the count of `git merge-file`. For `git`, `go`, `cargo`, `make` and the like, a file that was only emptied is no result. `internal/device/finished/commands.go` has the list |
| It is a compiler's list of dependencies, or git's file for a message | `gcc -MD`, an aborted `git tag -a` |
| A shell wrote it by a redirection of its own or in a subshell, and its code is not that of a command that had the file | `echo done >state; exit 1` |
| It is a SQLite database, whose journal says whether it is whole | A program that commits, and then raises |
| A producer failed after `head` had stopped reading, or was a subshell that ended with "false", and not with a command's failure | `./generate \| head \| sort >out` |

A line ends with a newline, or with the `}`, `]` or `>` that closes JSON and XML. For a checker that is not on the list, add `2>&1` or name its report `*.log`.
A script counts as the tool of its name only where packages install them: under `/usr`, or in a `bin`, `libexec` or `node_modules`.

## Several programs

A shell's redirection, and any child, share the opener's file. Those that wrote are responsible for it, and so are their parents that have it open.
A child that wrote nothing matters if nobody did, or if the file is mapped. So does the opener's own child if it is interrupted or crashes, and the opener
then closes the file: that is how Ctrl-C ends `for …; done > out` at a prompt, in a `$(…)` too. A program that matters and was killed spoils the file, unless its job went on:

| After a writer's death | Example |
|---|---|
| An ancestor that wrote before writes again, or a new program starts writing | `{ date; timeout 5 tail -f log; date; } > out` |
| An ancestor whose output it is exits with 0, and either wrote afterwards or the signal was `SIGTERM` | `job > out`, with a pool of workers |
| The writer was a fork of the opener, and the signal was `SIGTERM` | A pool in a program that opened the file itself |

So `timeout 5 record > out` is held: nothing says that five seconds were all that was wanted.

## What is marked

| Evidence | Example |
|---|---|
| After the save has left, within a minute, and before it writes another file here or renames this one, its program ends in a way that would have held it. Shells are exempt. So is a program that has rested and is then told to stop, unless the file shrank | Python joins its threads after an exception |
| How its program ended could not be learnt | An old kernel |
| A presumed producer failed, and the file shrank or the two ran together for 50 ms | `./export \| sponge f` exits with 1, as `grep` may |
| It shrank, and its job went on after a step had failed, or a build tool or a subshell that fed it failed | `make \| gzip >f`, `{ ./export; date; } >f` |
| It shrank, and how a producer or one of its commands ended could not be learnt | `curl … \| sponge f` or `./script \| gzip >f`, without the process connector |
| It may be the marker of a job that has a held save: up to 64 KiB, and of no known format. The mark goes when the held file syncs | `./render >out; touch DONE` |
| It may be made from a held file, or is a database whose journal came late | |

How programs end marks no log, and no complete PNG, JPEG, PSD, EXR, glTF or uncompressed blend.

## The wait

`close` never waits. The save does, in these cases, while its program is still running:

| A save with no fsync, if | Waits for |
|---|---|
| It made the file shorter, or its program got an error or is hidden | 250 ms |
| It was written by Java, Node or .NET, which end on other threads | 250 ms |
| It was written by `rsync`, which renames its partial file into place when it is interrupted | 1 s, which a rename does not end |
| Its program has ended, and the parent that fed it is still running | 250 ms, and then for that to sleep or use 250 ms of processor time |
| It made the file shorter, behind a presumed producer | 50 ms |
| Always | Its main thread to sleep for 2 ms, other than in a call to the mount or an interpreter's wait for its threads, or to use 250 ms of processor time |
| Its program has ended, and its status is hidden | Its parent to collect that status |

No wait is longer than 2 s. It ends early when the program exits, when it or its child opens another file for writing, or when any program renames, deletes, syncs
or reopens this one for writing. Commands, `vouch wait` included, let it end first. Later changes in the folder wait with it. If the client is killed meanwhile, the file is held, or torn in the first 2 ms.

| From a Python program's close to another device, median in ms | Same size | Shorter |
|---|---|---|
| It had called fsync | 14 | 21 |
| It stays, and sleeps | 15 | 263 |
| It exits, which takes about 15 ms | 34 | 27 |
| It goes on computing | 265 | 320 |

These are from `go test ./test/apps -run '^$' -bench LoneSave -benchtime 21x`, one run, over loopback on a 32-core AMD EPYC with a load of about 200.

## What the client can see

A program is hidden if it is not dumpable, or has a capability that the client lacks. Since systemd 254 a local login has `CAP_WAKE_ALARM`, so the package
gives that to `vouch.service` too. If you start the client another way, `grep CapPrm /proc/self/status /proc/CLIENT/status` shows whether it lacks any.

| Where | Differs |
|---|---|
| A hidden program | Its producers are only presumed, a file counts as its log if it closes two descriptors of it, each save with no fsync waits 250 ms if it stays, and less is known of what it reads |
| Before Linux 6.6, and before 6.15 in a container or without `CONFIG_PROC_EVENTS` | How a program ended is lost once its parent has collected it, so the client watches one that has closed a file without a pause, for up to 250 ms. If it misses the end, the save is marked. One that stores through a mapping after closing its descriptor, and exits at once, is usually held |
| Both | A kill is still told from an exit, but the exit code is unknown, so a program's last save is marked unless it called fsync. A program that exits from a thread other than its first is held, unless it handles every signal of a crash, as Go's do |
| Without the kernel's process connector: before Linux 6.6, in a container, or where only root may listen to it | Nothing tells how a producer that was never seen ended. So a file is marked if it shrank behind one, or behind a script that ran commands, though all may have gone well. A hidden writer is known to have had one only if it is `sponge`, or was started at a prompt |
| Samba | `smbd` closes a vanished client's files as if they were whole, and hides its users from each other. So it may read, its changes get `EACCES`, and `vouch status` says why |
| `/proc` with `hidepid` | Names, handlers and sleep are unknown, so no exit code counts as a result. Before Linux 6.15 the client refuses to start |
| A container with its own `/proc` | Programs outside its pid namespace can read. Opening for writing, creating, linking, renaming and deleting give them `EACCES` |
| A `/proc` of another pid namespace | The client refuses to start |

## What looks finished

Each of these makes the same calls, and ends in the same way, as the healthy program beside it. Only a file's format can tell them apart.

| Syncs with no mark | Like |
|---|---|
| A program that catches an error or a signal, closes half a file and exits with 0, or stays | Any that saves a shorter file |
| One that fails with a code or a file that counts as evidence, such as a linter that crashes with 1 | A linter that found faults |
| One that closes half a file, and writes another or runs for a minute before it fails | A converter that fails on its next file |
| A job that goes on after a failed step, and leaves a file that is new or no shorter | A script that asks with `grep -q` |
| Without the process connector, a hidden program in a script, whose producer has failed and gone before the file is opened | The same program with no producer |
| One that fails after its save has left, while the client is not running | One that goes on |
| A program that is fed through a socket by one that it is no fork of, or through a named pipe from another shell, and takes the sender's death for the end | One whose sender had finished |

## Stale programs

**A program that has read or saved a file may not destroy a colleague's content in it that it has not read.** Such a program is *stale*.
One that has never known the file works for the last program on its device that read it. Any other save over a colleague's content stands,
and is marked unless its program was seen to read that. Programs on one device never conflict with each other.

| A stale program | Result |
|---|---|
| Overwrites the file, or renames or links another over it | A conflict copy, which its later saves continue until it reads the original. The colleague's revision has the name again within two seconds |
| Patches it in place | A conflict copy of the revision that it knew, with that patch. If the servers cannot give that within 10 s, the copy is of the colleague's bytes, and is marked |
| Appends | The append is added, since it destroys nothing |
| Deletes it, or moves it or its directory to an ignored, temporary or backup name | The file comes back, and `vouch status` says why. Deleting it again stands |
| Moves it elsewhere | A plain move. The program is stale on it there |

| Question | Answer |
|---|---|
| Which file? | It is known by its path and by its identity. Whatever a colleague puts behind that path, by a move or a link, is their content. A program that found no file at a path has known that path |
| Which program? | The process; or else its nearest ancestor that has read the file, up to its terminal; or else the device's last reader. A plug-in, a forked worker and a child whose output is taken in, as by `$(cat f)`, read for their parent |
| Which reader is the device's last? | A look, as by `grep -r`, does not outdate a copy made by `cp`, `tar`, `rsync` or the like, a pipe or a redirection. A newer copy does, unless `cp`, `mv`, `install`, `rsync`, ImageMagick or `ffmpeg` names the older, which one of them or a redirection made. A file's last 8 such places are kept. Showing the file on a terminal outdates them all, as does putting its conflict copy in place |
| Who does not work for it? | Version control, which keeps what it replaces. A deletion or a move, unless its own job made the copy. A program whose input was just made from the colleague's content |
| What is reading? | An open that can read. For a stale program, a read to the end or past 128 KiB; before a patch, any read. Not a read that fails and is not repeated, is for a backup or `rsync`'s comparison, or is git's for a report |
| What spares a mark? | That the program has read the content, has it piped by its own job, or takes in a file of the folder that such a program has just saved. A hidden program's reload does not: it may be a backup, and is taken for one if vim or nano saves within a second |

Vouch cannot follow bytes once they are read. A program that reads a colleague's revision only to compare it, as Emacs does before it asks whether to save anyway, has read it.

Git rewrites its index even to report, since inodes differ by device. So what `git status`, `diff` or `describe` makes of an index that another device has written is not saved.
Only those commands, `diff-index`, `diff-files` and `ls-files` find it, for the last 16 repositories, until the index changes or the client restarts.
The loser of two racing `git push`es cannot pull until the branch's conflict copy is resolved.
Mercurial's `status`, `diff`, `summary` and the like are refused `.hg/wlock` where another device has written the `dirstate`, so they report without rewriting that.

What running programs know is kept under `/dev/shm`, in 112 bytes for each file, so it outlasts a crash of the client and whatever befalls its state
directory. The device's last readers are kept for 16,384 paths, until the client restarts; past that a save is marked. Otherwise doubt means a conflict copy:

| If | Then |
|---|---|
| `/dev/shm` is emptied, and the client did not stop cleanly or its state is from a backup | Each program that was running is stale on other devices' files until it reads them again. If the index went too, that is all files |
| `/dev/shm` is emptied and the state directory is gone, or rolled back by a snapshot from before the machine started | The same. The directory beneath the mount has the attribute `user.vouch.boot`, which tells that from a new start. If it was made anew too, or its file system has no attributes, close editors first |
| A program has known over 16,384 files | It is stale on every file that arrives from then on, until it reads that |
| A program moves a directory of over 16,384 names | It knows the rest by their identity alone, which misses a file that a colleague had deleted and made again |
| A save is lost before it is sent | The next may begin another conflict copy |
| A slow save moves the name aside while that still shows the last stale save | The conflict copy is replaced by a new one, with a history of its own |

## Held files

A save that empties a held file first, or is renamed over it, syncs as usual. Any other save only adds to what is held, with three exceptions:

- It was held only for lacking its end, and now has that.
- SQLite recovers a database from its journal.
- The program that left it, known by its name, comes back and appends to a file that was only being added to and is not empty, as a resumed download does. That releases it, with whatever
  half record the first run left. `vouch log` marks the revision on every device (`"resumed": true` in JSON), and `vouch status` says so here until the client restarts.

What is made from a held file is held too:

- A file that a program writes while it, or its producer, has the held one open for reading, as `cp`, `sed -i` and `gzip` do. A parent that still has the pipe open is no producer. Logs, databases and the files of version control are exempt.
- What a program writes or pipes next after reading it, even over the held file itself. That ends when it has written and opens another input, or has idled for 5 s, as an editor does.
  Shells are exempt, and so are programs that are older than the held file's writer.
- A save with the same bytes, by a program, pipeline or script that has read it, even after deleting it. For version control that includes its later runs, such as `git stash pop`, until you accept the file.
  A reader of an ignored copy counts too, and so does any `cp` or `mv` once another has copied it out of the mount. The last 64 such files are remembered.
- Any other save with the same bytes, once any program has read the held file, even after a discard or a restart. If the program that left it makes them again, the save is only marked.

A held file that was read may also come back changed. So the next save at its name is marked if it is shorter than the last good one, and by another program.

An ignored file is held for those reasons only if its path has a temporary name, such as `out.tmp`, or it is a working copy made by `mkstemp`. Any other is held when it is moved
to a name that syncs, unless the client has restarted since it was made.

If a program deletes a held file and what it made of that is held too, as with `gzip`, the deletion is undone. Others keep the last good revision, which comes back here.
The same goes for any file that a program reads, and deletes just after closing an output that is then held.

A held file that is renamed over another replaces it only here, and `vouch discard` brings the other back. Its own last save comes back under its old name, unless that was plainly a temporary one.

Saves made on a held file are in no history. So when it is replaced, deleted or discarded, it goes to quarantine with them. If a later save is about to
write over an earlier one in place, a copy goes to quarantine first, and the write fails if that does. Once one file's copies reach 256 MiB, each counting
as at least 1 MiB, opening it to edit gives EDQUOT until you accept or discard it, and `vouch status` says so. It can still be read, appended to or replaced. An ignored file gets no such copies.

## How long a step waits

That last wait depends on the change's *job*: the program that made it or, once that has ended, the nearest one that started it and still runs.
Vouch looks at the job after 20, 40, 80, 160 and 320 ms, and sends the change if:

| The job | And the change |
|---|---|
| Has ended, or is a terminal's shell at its prompt | Is any |
| Has no child and waits for input, as a file manager does | Is a move of a file that it has neither read nor saved |

A file's move to a backup waits longer while its job goes on: 5 s if the program has read or saved the file, and otherwise 2 s, or 400 ms if the job waits for input.
A backup's name has the file's stem, and looks temporary or has a word such as `old` or `bak`.

Otherwise a change waits the whole 400 ms if its job is hidden from the client. So does a move to a name that is ignored, looks temporary, has another extension, begins with the old name or has a word such as `old` or `bak`.
