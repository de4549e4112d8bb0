# Names on demand

**Problem.** The first open waited for a folder's whole list, 6.4 s for 100,000 files, and the index takes 0.3 GiB for each million. Five million would take five minutes and 1.5 GiB.
The goal was 5 s and 500 MiB, with no name wrongly absent, and with cause before effect.

## Options

| Option | Verdict |
|---|---|
| An index on disk | Not built. It bounds the memory and not the wait, and [every lookup could then fail](device-index.md) |
| Answer lookups from the servers while the list comes | Not built. It bounds the wait and not the memory, and an answer would be of another moment than the entries beside it |
| Ask as of the head, and wait until the log has reached that | Not built. A lookup holds its directory in the kernel, and an update may wait for that directory |
| The gateway filters each device's log by its directories | Not built. It would save the link too, but gateways keep nothing for a device, and fan-out would encode for each member |
| **The device follows the whole log, drops what it has no use for, and asks for names as of its own position** | Chosen |

An answer as of the device's own position is what the log would have made of that directory. So order needs no new argument: whatever shows is of one position, and the log carries all of it on together.
The only race is with the log moving on while an answer travels. Each question notes the files that pass meanwhile, and those override it.

**Three states, not two.** With only "listed or not", a lookup in a directory of 500,000 files would list them all. An *open* directory has its ignore rules and takes the log's news, so an absent name stays absent without being asked for again.

**Every large folder is joined so,** and a device that would keep it all lists the rest in the background. That costs a request for each directory where a snapshot had one for each 4,096 files,
but there is one way to fill a directory, and pins need it anyway.

## What assumed the whole list

| Part | Now |
|---|---|
| Ignore rules and `.vouchlocks` | They come in the transaction that opens their directory, and no directory opens before those above it |
| A colleague moves a known tree somewhere unknown | The way there is read before the update is applied. Doing that afterwards would show a marker beside a name that should have gone |
| `rmdir`, a rename over a directory | They ask whether it is empty |
| A rename to an ignored name, which keeps the files here and deletes them there | It lists all beneath first |
| Stale programs | A listed file is dated by its revision, or by the joining. Dated by its listing, it seemed to have arrived during every save by rename |
| Watchers, the kernel, directories' times | A listed file is no news |
| A rebuild, and a restore of the servers | They took the whole list, since any file may be evidence. See [returning](#returning) |
| Telling this device's work from that of an earlier holder of its name | **Found by running all the core's tests with every member sparse:** only a snapshot was expected to bring old revisions. A replacement laptop sent a stolen one's damage again after a restore |
| Judging a snapshot against what the device knows | **Found by reading, after this had landed:** a file that it had never asked about counted as a contradiction once its position had expired, and as a lost deletion after a restore. Both were false alarms |

That run found only its one, since most of those tests join an empty folder. `TestEveryAnswerOfASparseFolderIsOfARecentMoment` checks each answer against the author's moments.
In 500 seeds it found one fault: a directory that was deleted while it was being asked about gave `EIO`, and not `ENOENT`.

**A wrong guess:** that listed files could be downloaded as ever. Listing 22,000 names to open one then fetched 22,000 files.

## Returning

A device read all the log that it had missed, if only to drop it. An expired position cost every page of a snapshot, and a restore or a lost index kept them all.

| Option | Verdict |
|---|---|
| Forget every name, and join again | Not built. Pins, unsent work and all that is offline hang on entries |
| The shard filters a snapshot by the device's directories | Not built. It would still scan every node, and a request would have to carry all that is known |
| The shard says how far behind the device is | Not built. It saves one page of the log, and needs a word in each subscription |
| **The device makes its own snapshot, of questions as of one position** | Chosen. All that judges a snapshot is unchanged, since it still sees pages |

Such a *narrow* snapshot has the listed directories, each known file by its id, whatever else has a known name, what queued ops may have become, and the way to all of those.
After a restore it adds each file that the device has worked on, since a deletion leaves no entry. After a lost index it adds the pins, and the rebuild then asks about each path on the disk.
The device turns to one once it has read more of the log than it has names, as one rents skis until that has cost their price.
A large folder's first page is now empty: it had 4,096 revisions that nobody wanted, and cost the shard a scan of 262,144 nodes.

## What a second tester found

`TestNamesOnDemandChangeNoOutcome` plays one story twice, with and without names on demand, through outages, restarts, dropped history, lost and old indexes, and restores, and compares every answer.
A script then did about fifty things on real mounts, with the thresholds scaled down. No bytes were lost, and no name was wrongly absent.

| Fault | Found by | Now |
|---|---|---|
| A colleague's rename over an unknown file passed for a deletion, so a queued move of the directory brought back a duplicate | The twin story | Overwrites are noted for the whole log |
| A queued move brought back only the known files of a tree that a colleague had deleted | Reading, after the first | Those directories are listed before the deletions are applied |
| A pin that passed to a replacing tree listed nothing, so it was absent offline | Reading | The paths where pins wait are asked for |
| `sed -i` of a pinned file failed offline, and `ls` above it gave `EIO` | Real mounts | The directories above a pin are listed |
| Any `pin` downloaded every file whose name was known | Real mounts | Refilling leaves such a folder's unpinned files |
| `vouch locks` gave `shared/z.psd` for `shared/t9/d1/z.psd` | Real mounts | It asks for the way. `status` writes `...` for what it does not know |
| `vouch conflicts` listed none, in silence | Real mounts | It says what it covers, and `status` names the folder |

Of 400 seeds one still differs, by the third limit below. The story does not compare the device's own quarantine, which has only what it had downloaded.

## Measured

`go run ./test/featurebench -files 5000000 -joins 3`, on 32 quiet cores of an AMD EPYC, with all data in memory. A tenth of the files are in one directory.
Each of three devices joins, misses a million new files, returns, and then starts without its index.

| | Goal | Joining | Returning | A lost index |
|---|---|---|---|---|
| The first file | 5 s | 0.35, 0.37, 0.37 s | | |
| The longest save in another folder | 100 ms | 33, 17, 19 ms | | |
| The device's peak | 500 MiB | 72, 71, 69 MiB | 83, 78, 77 | 82, 83, 82 |
| In sync | Twice a new member's | 0.46, 0.48, 0.48 s | 0.24, 0.22, 0.15 | 0.18, 0.16, 0.16 |
| Processor | The same | 173, 229, 225 ms | 244, 109, 62 | 228, 195, 197 |
| Read, from disk and network | The same | 292, 308, 294 KiB | 1,420, 1,406, 1,379 | 347, 362, 290 |

A joining's processor time includes the saves that are made beside it, so it flatters the others. **In bytes a return is 4.7 times a joining.** The difference is the one page of the log, and does not grow with the absence:
with 2,010,000 files and 402,000 missed, the figures were 292 and 1,383 KiB. A restore was not timed; a test counts the names that it takes.

**Fifty million were not run.** Five million take 206 s to make, and the servers 1.8 GB for each million. Nothing above changed between two million and five.

Up to `listing.WholeFiles`, a device with room for the files lists and fetches them all, and the goals for other saves and for memory do not hold.
At a load of 200, 100,000 files gave their first in 1.3 s, with a longest save of about 1 s and a peak of 354 to 381 MiB. A run of 1.1 million was ended after two and a half minutes, with 970,000 still to fetch.

## A watch that began offline

`vouch watch` said `watching` though it had not listed its directories, and their later listing cannot tell a change from a file that was there all along. So it skipped lines in silence.
It now says so only once they are listed, which offline means waiting. The first try did nothing for a path whose way was unknown, and showed a second gap: a watched path that came in a moved directory was never listed. So the directories above it are listed too, as for a pin. An error was weighed, and would end a farm's watcher at each start during an outage. Dating each listed file against the watch's start would still miss deletions.
A reviewer (a model) then showed that a listed path waited behind any other watch. It now waits only if it lacks a directory of its own.

## Left

- A return still reads one page of the log, up to 1 MiB.
- A `find` over the folder costs the whole list and its memory: no name is forgotten again. So does following a folder from when it was small.
- If a tree is deleted, and its history dropped, while a move of it is queued, [only the files that are on this disk come back](bugs/a-moved-tree-lost-what-had-been-read.md), and `vouch status` names what could not.
- Offline, no new name can be made in a directory of over 512 names that was never listed, so neither can a save by rename. A pin mends that.
- A move above a lock in an unknown directory is undone afterwards, with a notice, and not refused.
- After a lost index, an unpinned file that a colleague has moved meanwhile is fetched again.
- A listing waits for all of its directory, since the device lists in another order than the servers.
