# Endings that come late, are excused, or go unseen

## The problem

A save waits at most 2 s for its program's fate, and some failures must be excused, or every `grep` and build log would be held. Each such gap spread half files in silence.
[Formats](format-ends.md) close most of them for media. For text the save now leaves with a mark. No wait was removed, so nothing that was held is now only marked.

## Late failures

The watches of a finished save are kept for a minute, and the same rule is asked again twice a second. What it would have held, it marks. The prototype had a second, simpler rule, which would
have had to learn every excuse again. A server that is stopped with Ctrl-C is the healthy twin of an interrupted writer, so once a program has rested, that marks only a file which shrank.

## Producers that were never seen

| Option | Result |
|---|---|
| Mark every file that shrank behind one | Marks every such use of `sponge`. Kept for where nothing else is possible |
| Hear of failed exits from the process connector, and blame an earlier child of the writer's shell | Chosen. It holds `curl \| sponge`, and marks no healthy pipeline |
| Take an exit that names no parent for a sibling's, if its id is near | Dropped: it would blame strangers. An exit names none if the parent has already collected it, so forks are heard too |
| For a hidden writer, watch the siblings that started just before it | Chosen. It needs no rights, and no connector |

**A wrong guess:** that any user may listen to the connector since Linux 6.6. On the 7.3 that was tried, `bind` gave an ordinary user `EPERM`. The first version then marked every file that a hidden
program shortened, such as git's `COMMIT_EDITMSG`. Now there must be a sign that there was a producer. The tests that imitate Linux 6.8 run as root, so they do not show what a user gets there.

[What hearing forks costs](idle-client.md) has an entry of its own.

### Without the connector

A script's quick step, and a hidden program's quick producer, failed in silence. No exit code can be had there: a shell's line in `/proc` counts its children's page faults and nothing of their ends,
`perf` events carry no code, and tracing would change the program. What can be learnt is that there was something to miss.

| Sign | Decision |
|---|---|
| A feeding shell has collected a child | A file that shrank is marked, as behind any unseen producer. A loop of builtins is not |
| A hidden writer's process group is neither its own nor its shell's, and its leader has gone | The same. Only a shell with job control makes such groups |
| The file ends in mid-line, or has lost half its size | Not required. It would spare most of the 63 healthy marks below, but an exception flushes whole lines, and such a file would lose the mark that it has |

So the healthy marks stay, and a script that pipes into a file which it shortens now gets one too. A hidden program in a script is a stated limit.

## Markers

A held save keeps no turn, or one stump would stop its folder. Marking all later saves of its job would mark 995 good frames after one bad one, so only what may be a marker is: small, no log, and of no known format.
The mark is taken back when the held file syncs, since a clip that is joined from parts is held for a moment in healthy work. After a restart it stays until it is accepted.

## Healthy work

Each row ran twice on a real mount, the second time making smaller files over the first. Nothing stayed held, and there was no conflict copy and nothing in quarantine.
The counts are of marked revisions, from one run each on a busy machine.

| Programs | Revisions | Linux 7.3 | Without the connector | As Linux 6.1 |
|---|---|---|---|---|
| ffmpeg: films, frames, HLS, DASH, pipes | 115 | 0 | 0 | 1 |
| Blender: scenes, and renders with placeholders | 27 | 0 | 0 | 0 |
| GIMP | 23 | 0 | 0 | 0 |
| LibreOffice | 9 | 0 | 0 | 0 |
| ImageMagick | 23 | 0 | 0 | 0 |
| OpenImageIO, OpenEXR | 13 | 0 | 0 | 0 |
| exiftool, tiffset, tiffcp, optipng, jpegtran | 31 | 0 | 0 | 0 |
| SoX | 9 | 0 | 0 | 2 |
| Ghostscript, qpdf | 15 | 0 | 0 | 0 |
| zip and 7z, also in volumes | 46 | 0 | 0 | 0 |
| gzip, pigz, bgzip, bzip2, xz, zstd, lz4 | 49 | 0 | 0 | 5 |
| tar, split, and joining by appends | 39 | 2 | 2 | 10 |
| cp, rsync, dd, install | 36 | 0 | 0 | 0 |
| git | 125 | 0 | 0 | 1 |
| Python: Pillow, zipfile, gzip, tarfile, wave | 29 | 0 | 0 | 2 |
| make, gcc | 19 | 0 | 0 | 1 |
| bash: quick pipelines, 60 of which shrink a file through `sponge` | 405 | 0 | 63 | 139 |

The two marks on Linux 7.3 are right: they are on an archive while it has only its first parts, and the last part ends them.

Healthy work found three faults in the new rules:

- `git gc` closes a lock, deletes the references that it has packed, and deletes the lock. Dropping that lock as a stump undid the other deletions.
- A held file of `0\n` held every unrelated file of `0\n`. Under 16 bytes an equal save is only marked.
- ImageMagick's saves of TIFF and WebP were marked as made from a held file. A file that is emptied and then opened again is held for that moment, and the second open counted as reading it.
