# An alarm follows from what still stands

## The problem

The brake's alarm was a flag that events set and cleared. A model that tried the console in a browser found four ways in which the flag and the folder parted:

| Event | The alarm | The folder |
|---|---|---|
| A discard and a rewind, while the program still ran | Ended | 259 more files deleted |
| A rewind of one unrelated edit | Ended | 351 files deleted |
| Clear, on a connected device | Ended | 362 deleted, and the device still stopped |
| A discard, after an earlier rewind | Counted 257 that were back | Mostly whole |

A fifth came from reading: a shard that did not answer was only a note, so `cluster status` exited 0.

## The rule

A shard stores only *when* a stopped device did its harm: an episode. Its leader reads that part of the log, finds the files that were harmed, and counts those whose heads still show it.
So a rewind, a restore, a new save and a file that is made anew all end the alarm by the same rule, and nothing else does but an administrator's word. Format 5's records are read as one episode.

Harm that follows a discard with no pause of 10 seconds prolongs the episode. An approval takes back only its own stop's episode. A cleared stop is an alarm whenever its device is connected.

With a program deleting 50 files a second through `discard --undo`, 305 files stayed deleted and nothing was wrong. Now 306 did, and the alarm counted 306.

## Options

These were reasoned through, and only the last was built.

| Option | Why not |
|---|---|
| End the alarm on a rewind that goes back far enough | Still an event. It misses a rewind of one directory, files that the rewind left, and `vouch restore` |
| A key for each harmed file, written as it is counted | A write more in every commit that deletes a colleague's file, nearly all of which lead to no stop. It needs its own expiry, misses the uncounted deletions that lead up to a stop, and says nothing of format 5's records |
| List the files when the stop is applied | An episode can span a day of a busy folder's log, and every commit of the shard would wait for the scan |
| Give no fresh allowance after a discard | It would spare those 259 files. But a person who discards and then deletes one file on purpose would be stopped again |
| **Read the log on the leader, and remember how far** | Nothing on the commit path but one lookup in a commit that the brake counts. A new leader reads each episode once, and a read that runs out of time goes on where it was |

A count stops at 2,000 files, since the console asks every 2 seconds. A record with nothing left is erased after a week.

## Mass changes

`cp -a` sets each new directory's and link's times in a second revision, which counted as a change. Remembering every new file would take memory by the size of an import, and
exempting directories would hide 1,000 renames. So the count looks at the revision before, for attribute changes only: one that follows the same device's within an hour is no change.
A rewind now takes the files that it undoes out of the count, and what an administrator approved is forgotten. A device's own approval still raises the alarm, since no administrator has seen it.

Importing 1,050 directories, each with a file and a link, once with each program:

| Program | Counted before | Alarm now |
|---|---|---|
| `cp -a` | 2,101 changed | None |
| `tar` | 2,101 changed, 921 deleted | None |
| `rsync -a` | 1,100 changed | None |
| `unzip` | 1,051 changed | None |
| Python's `copytree` | 1,759 changed | None |

## Wrong guesses

- That the console and the metrics must agree, since they share the code. Metadata servers compute the metric with fewer rights, so they could not learn that a device was revoked, and their alarm stayed. The test that compares the two found it.
- That an import only sets attributes. `tar` makes an empty file for each link that leads upwards, and deletes it at the end. The first rule passed the trial only because 921 is under 1,000.

## Left

A program that deletes less than a file in 10 seconds is, after a discard, an ordinary device with a fresh allowance. It is stopped again at the threshold.
