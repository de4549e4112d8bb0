# What the independent check counted at `021c6b1`

**These results are of `021c6b1`, an older build, whose 16 runs all passed. That does not show that no fault was left:** about one in twenty runs
of the builds just before found a new one, and [one is not fixed](#known-failures).

The tables count the run on separate machines and the seven runs of 90 s.
Each result is the number of cases that broke the rule, of those that it applied to.

| Promise | How it is checked | Separate machines | One machine |
|---|---|---|---|
| 1. Saved means saved | Every save that `wait` vouched for is a revision of its own, even on top of rot. Every such deletion and rename is in the history | 0 of 3,946 | 0 of 7,693 |
|  | While only one block server runs, or one metadata server, no new save is acknowledged or shown elsewhere | No case | 0 of 788 |
|  | Whatever `log` and `cat` answered during the run, they answer at the end. So no server that came back old or empty answered from its disk | 0 of 44,284 | 0 of 100,221 |
| 2. One chain | Every parent is an earlier revision with no other child | 0 of 3,719 | 0 of 7,982 |
|  | A revision's parent holds the bytes that its program read or last saved, however long ago | 0 of 2,282 | 0 of 4,750 |
|  | Each published save is in the folder at the end, perhaps as a conflict copy, or a program that read it replaced it | 0 of 4,589 | 0 of 11,656 |
|  | No save becomes two revisions, also after a device is rolled back | 0 of 4,583 | 0 of 11,654 |
|  | Only a base that was replaced starts a conflict copy: not a touch or a move, and an editor continues its copy, also across a crash or a lost index | 0 of 175 | 0 of 241 |
| 3. No poison | Every byte that a mount or `cat` returns is one that an application wrote there | 0 of 25,317 | 0 of 58,434 |
|  | A read is exactly one finished save of that file: never a mix, a part or an empty file | 0 of 19,008 | 0 of 42,699 |
|  | So is every revision. No rot, stray or unaccepted draft is uploaded | 0 of 5,762 | 0 of 14,370 |
|  | A name leaves the history only if an application removed it. The gap in a multi-step save does not, nor a lost disk | 0 of 180 | 0 of 341 |
| 4. In order, within 10 s | Each device's reads and listings of a name follow its history, and the name never blinks, also across a lost index or an empty disk | 0 of 20,549 | 0 of 58,898 |
|  | A device never shows what its own last save replaced | 0 of 6,521 | 0 of 11,703 |
|  | A device undisturbed for 10 s, with at most one server out, reads nothing older than was acknowledged 10 s before | 0 of 3,999 | 0 of 15,887 |
|  | After `wait`, it reads nothing older than was acknowledged before the call | 0 of 19,975 | 0 of 54,147 |
|  | `log` is as current as those two rules demand of reads | 0 of 195 | 0 of 348 |
|  | On an undisturbed device, with at most one server out, `wait` returns within 10 s | 0 of 270 | 0 of 802 |
|  | Every mount, every `STATE/files` and every `log` ends equal to the history, with nothing pending, held or open. The other folders end as the office has them | 0 of 23,396 | 0 of 74,407 |
| 5. Ninety days | After a last collection with no grace, `cat` returns every revision of the run | 0 of 5,762 | 0 of 14,370 |
|  | `fsck` never counts a missing block while all servers answer. At the end `scrub` and `fsck` exit 0, and `--repair` is never used | 0 of 16 | 0 of 101 |
| 6. Real work is kept | A save that met a crash, a lost index or rot is uploaded or in quarantine, as [What survives](../internal/device/store/README.md#what-survives) says | 0 of 681 | 0 of 4,036 |
|  | A killed writer's bytes are accepted or end in quarantine, where items stay readable and unchanged | 0 of 648 | 0 of 3,174 |
|  | No whole revision that the servers have under that name is quarantined | 0 of 430 | 0 of 2,823 |
| Faults cost only time | Every node dies when killed and serves again after every fault, unaided, and every added server joins and retires | 0 of 498 | 0 of 4,077 |
|  | Calls on a mount fail only on a dead client, a full disk, bytes that cannot be fetched, or a name that another device removed. `fstat` agrees with what is read | 0 of 30,814 | 0 of 88,628 |
|  | `status` and `pause` answer within 10 s, offline too | 0 of 500 | 0 of 1,543 |
|  | With at most one server out, `log` and `cat` answer | 0 of 5,844 | 0 of 14,595 |

### Stories

A story plays a passage of the manual whose outcome is exact, while the servers suffer the faults above. The last two make their own faults, on the office's cluster.

| Passage | Includes | Separate machines | One machine |
|---|---|---|---|
| [History](../docs/using.md#history) | Offline saves of 1 byte to 4 MiB + 1, `restore` of a revision and of a deleted tree, `rewind` with `--dry-run` and `--device`, and undoing it | 0 of 23 | 0 of 178 |
| [Collisions](../internal/device/sync/README.md#when-changes-collide) | Nineteen pairs of changes, equal ones and touches among them, `conflicts resolve`, and a stale editor that pauses within its save, while the client may be killed and its index or `seen` lost. Editors that outlive their directory, or a state directory put back from a backup | 0 of 66 | 0 of 462 |
| [Verdicts](../internal/device/store/README.md#the-verdicts) | Which drafts are torn and which held, `accept` of held, overtaken and open files, `discard`, a resumed append, `quarantine restore`, two writers of one file, a client killed with 13 MiB written to an open file | 0 of 27 | 0 of 154 |
| [Damage](../internal/device/store/README.md#the-verdicts) | Rot that is read, scrubbed or met offline, strays, times, a lost save, incidents, and a [rebuild](../internal/device/store/README.md#a-lost-or-stale-index) that adopts, quarantines and undoes what it should | 0 of 58 | 0 of 213 |
| [SQLite](../internal/device/sync/README.md#databases) | A killed writer in WAL mode and in a transaction, and a colleague's change meanwhile | 0 of 16 | 0 of 64 |
| [Arrival](../internal/device/sync/README.md#when-a-change-arrives) | A save, a move, a deletion and 300 new files reach an idle device within 10 s, with no `wait` | 0 of 28 | 0 of 112 |
| [Files on demand](../docs/using.md#files-on-demand) | `evict` and `pin`, EIO offline, unsent work kept, an open file keeping its revision | 0 of 12 | 0 of 42 |
| [The mount](../docs/using.md#how-the-mount-differs-from-a-disk) | Bits, times, attributes, both kinds of link, links that swap names with directories, locks, holes, unusual names, `.vouchignore`, refusals, two folders | 0 of 70 | 0 of 259 |
| [Permissions](../docs/using.md#permissions) | EROFS for a reader, its unsent work kept and sent later, removal, folders hidden from others, a token that works once and expires | 0 of 36 | 0 of 126 |
| [A lost laptop](../docs/access.md#a-lost-laptop) | 5 s after its revocation a device fetches, hears and sends nothing | 0 of 16 | 0 of 56 |
| [Two failures](../docs/guarantees.md#when-two-fail) | Two lost metadata disks: saves queue, one disk put back is enough, and `cluster recover` with a survivor that is up to date, or behind. Devices then end alike, and what was lost is in its author's quarantine | 0 of 25 | 0 of 175 |
| A large file | 300 MiB through kills of its author, a block server and its reader, an edit in place, rot and eviction | 0 of 8 | 0 of 56 |

### The runs

| Run | Load | Saves, killed writers | Faults on servers, on devices | Servers added |
|---|---|---|---|---|
| 16 virtual machines of 2 cores, devices 20 ms away. Seed 2006, `-pace 300ms` | 150 s | 5,100, 156 | 56, 396 | 15 |
| 4 or 5 cores of a busy AMD EPYC. Seeds 5156, 5160–5162 and 5166–5168, `-pace 300ms`, all but 5161 with `-often` | 7 × 90 s | 14,233, 414 | 277, 3,605 | 67 |
| 3 cores of it, as in CI | 8 × 40 s | | | |

Most device faults are flipped bits. The separate machines met 12 power cuts and four partitions, one of them one-way and one partial.
All metadata servers lost power at once, and so did all block servers. These faults come on top of the agents' faults, so two servers are often out together.

The ninety days were played on those machines after their run, with a collection at each date:

| Dates | Blocks kept | Of 100 replaced revisions, `cat` returned | Of 100 current ones |
|---|---|---|---|
| True | 5,353 | 100 | 100 |
| 100 days ahead on one server of each role | 5,353 | 100 | 100 |
| 89 days ahead everywhere | 5,353 | 100 | 100 |
| 91 days ahead everywhere | 2,894 | 0, each with a clear error | 100 |

### Known failures

An editor can begin a second conflict copy if a move-away save on its own device stalls for over 5 s between its steps. Nothing is lost.
The check does not excuse it, so the test in CI can fail on it. On an overloaded machine, [3 of the last 30 fresh seeds](fresh-seeds.md) showed a needless conflict copy or a failed read.
