# Staleness by the device

**Problem.** Text was followed from program to program: operands, redirections, and the makers of each content. Every route that was not followed
overwrote a colleague's save in silence: the clipboard, a second copy, `rsync`, `tar`, the backup of `sed -i.bak`.

**Rule.** A program that has not known a file works for the last one on its device that read it. Whatever then replaces a colleague's content unread is [marked](marks-of-doubt.md).
Three files of 517 lines went, with the only parser of operands. Three of 268 came.

| Tried | Result |
|---|---|
| The last reader alone (an earlier prototype) | Of the rows of `test/apps/copies_test.go`, 13 gained a copy and two lost theirs: `wc` and `rsync -c` brought the device up to date |
| Also the last reader that copied, which a look does not outdate | 12 gain and none loses. With hidden programs three more gain, two of them rightly. Chosen |
| The writer takes over the reader's own record | It continued that reader's conflict copy, and replaced a visible save. Seed 51 of the changes of hands failed 14 runs in 100, and none of 60 once writers shared a stand-in |
| Moving the file aside ends the reading | `sed -i.bak` does that, and its row fell to a mark. Now only moving the missed content does |
| No mark if any command of the job has copied the new text | A script that backs the file up and restores an old one would be silent. Only a pipe, or a file of the folder, counts |
| Deletions work for the last reader too | Not built: `rm -r` would bring back every file that was once viewed and since edited |

Wrong guess: that a program's description is fresh. A shell's fork is described before it becomes `git`, so `git checkout` was marked until the rule asked again.

## What it does to healthy work

One run of each command on a two-device demo, after the file had been edited by the same device, by a colleague, or by a colleague since this device had viewed it.

| Work | Alone | Colleague | Viewed before |
|---|---|---|---|
| 22 edits: `sed -i`, `perl -pi`, vim, ed, `sort -o`, patch, Python, Node, gofmt, SQLite, zip, `tar r`, ar, strip, `>>`, `tee -a`, gzip and xz there and back, a stand-in for sponge, and awk, jq and ffmpeg into a file that is then moved | Nothing | Nothing | Nothing |
| Copied out of the mount, edited and copied back | Nothing | A mark | A mark |
| 6 with new content: ffmpeg, gcc, cp, rsync, unzip, `>` | Nothing | 6 marks | 6 conflict copies |

The second row is the one needless mark: its twin copies back an older file. Where programs are hidden, a pipe or `$(cat f)` may be marked too.

## An old copy beside a newer one

The rule first made a mere mark of `cp f new; cp old f`, which had been a conflict copy.

| Option | Result |
|---|---|
| No copy outdates another | Rejected by reading: one old backup would turn every later `jq f >$t; mv $t f` into a conflict |
| Keep a path's last copy to each of 8 places, and have a copier that names one work for its maker | Chosen. Seven rows of `test/apps/doubts_test.go` are copies again, and the newer copy may still come back. It needs the operands of `cp` and six like it, in 120 lines |

That left `cat old >f` with a mark, since only seven programs' operands counted, and the file was judged when the shell emptied it. Now every program takes in what it names
or has as its input, and a file that a shell has only emptied is judged again at its first write. A copy of a copy, and `cat old | sort >f`, are still only marked after a newer copy.

Two rows of `test/apps/seen_test.go` gained a copy. The campaign's checker no longer promises a stranger no conflict once its device has missed a save (seeds 1039 and 1101),
and its round with files held open now opens the peer's save first (seed 26).
At first it also excused any reading during a race, even with no colleague. It now needs a colleague's save that the reading may lack; 2,500 faults among editors pass.

## A pipe that was being laid

`cat f | wc; cp old t; mv t f` left no mark in one run of 30. A shell holds a pipeline's pipe until it has forked the next command. If `cat` opened its file meanwhile, that passed for `$(cat f)`.

| Option | Result |
|---|---|
| A shell that is still running only may have read | Rejected by reading: `v=$(cat f)` has the same race, and would get a needless mark as often |
| Ask again when `cat` closes the file | Rejected by reading: the shell may still not have run |
| Wait, with the core unlocked, until the shell has stopped running or has had 20 ms of processor time. It has read only if it then rests and still holds the pipe | Chosen. 30 runs of 30 pass, at a load of about 100. `diff <(cat f) g` no longer counts as the shell's reading either |

## A filter's output that comes straight back

`jq . f >/tmp/t; mv /tmp/t f` was marked. Its twin refills `/tmp/t` with old text in between, which no call shows. The file's time cannot tell them apart, since `jq` flushes after it has closed `f`.
So the mark is spared only for a redirection, in the same shell, within 10 s. `cp f z; edit z; cp z f` keeps it: an editor may hold the older `z`.
dash redirects in the parent, so under a dash that no terminal started, the output looks like the script's own, and the mark stays.

Wrong guess: that the mover is always a child of the shell. Bash becomes its last command. The first repair of that crashed the client when a writer named no copy.
