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
| A rebuild, and a restore of the servers | They take the whole list, since any file may be evidence |
| Telling this device's work from that of an earlier holder of its name | **Found by running all the core's tests with every member sparse:** only a snapshot was expected to bring old revisions. A replacement laptop sent a stolen one's damage again after a restore |
| Judging a snapshot against what the device knows | **Found by reading, after this had landed:** a file that it had never asked about counted as a contradiction once its position had expired, and as a lost deletion after a restore. Both were false alarms |

That run found only its one, since most of those tests join an empty folder. `TestEveryAnswerOfASparseFolderIsOfARecentMoment` checks each answer against the author's moments.
In 500 seeds it found one fault: a directory that was deleted while it was being asked about gave `EIO`, and not `ENOENT`.

**A wrong guess:** that listed files could be downloaded as ever. Listing 22,000 names to open one then fetched 22,000 files.

## Measured

`go run ./test/featurebench -files 2010000 -joins 3`, on 32 shared cores at a load of about 45, with all data in memory. A tenth of the files are in one directory.

| Measure | Goal | Three joinings |
|---|---|---|
| The first file | 5 s | 0.41, 0.44, 0.44 s |
| Then one of the wide directory | | 28, 27, 32 ms |
| The longest save in another folder | 100 ms | 8, 8, 11 ms |
| The device's peak | 500 MiB | 72, 76, 77 MiB |

**Five million were not run,** nor ten times that: the servers need about 1.8 GB for each million, which was over this machine's allowance. They take the same path as any folder above `listing.WholeFiles`.

Up to that size, a device with room for the files lists and fetches them all, and the last two goals do not hold.
At a load of 200, 100,000 files gave their first in 1.3 s, with a longest save of about 1 s and a peak of 354 to 381 MiB. A run of 1.1 million was ended after two and a half minutes, with 970,000 still to fetch.

## Left

- A returning device reads every revision that it missed, if only to drop it, unless that is over twice the folder.
- A lost index, or servers that have gone back, cost the whole list and its memory. So does a `find` over the folder: no name is forgotten again.
- A listing waits for all of its directory, since the device lists in another order than the servers.
- `vouch watch` that begins offline misses changes in directories that it has yet to list.
