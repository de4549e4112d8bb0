# The web app: who it acts as, and how it sends

A browser has no key, no index and no record of what it read. Yet an upload must meet every rule that a save does, and the front must keep no state.

## A login is a device

| Option | Why not |
|---|---|
| The front commits as an administrator, in the person's name | Permission leases, freezing, the brake's looks, quotas' admission and the check after a restore are all in the gateway. Each would be written twice |
| A new kind of session, and a gateway call that acts for one | The gateway grows, and revocation, its repeat after a restore, alarms and `rewind --device` each need a second case |
| One hosted client for each person | State on the front, and an index for each person before the first page |
| **Each login is a device, whose key follows from its cookie** | Chosen |

These were weighed, not built. The choice cost one field in `Device`, and nothing in the gateway. An invitation is the device's one-time token, and an unused login is forgotten as a farm's node is.
The front has a certificate signed whenever it connects for a login, so a rotation has nothing to move. The price is that counts and lists of devices must [leave logins out](bugs/logins-counted-as-machines.md).

Signing out was at first an ordinary revocation. That is a restriction, and members carry only a folder's newest 2,048, so signing in and out could have crowded out a colleague's removal.
Now no login outlasts a restore, so its end needs no record. An administrator's revocation of one is still a restriction.

All of this is one command of control format 6, which a leader refuses until every replica knows it. The list of doubted files is in shard format 8. A folder's earlier doubts are found once,
when the list is first asked for. Filling it in each collection would have read every folder's log, and said "All is settled" until then.

Reads do not pass a gateway: the front asks the control group at each request, and then the shard and the block servers. That is one hop fewer, and links have no device.
The shard confines each answer to a root, so no path that the front mishandles leads out of a link. The loss is the gateway's last resort of asking members for a lost block, which is left to repair.

## When an upload is stale

The obvious rule is the revision that the page listed. It misses the usual case: download at ten, edit, a colleague saves at eleven, open the page at noon, drop.
So the browser notes when it downloaded each path, and the three outcomes are a device's: read the current one, replaces; read an older one, conflict copy; never read, marked.
The note has a time beside its position, since a restore uses positions again. Nothing tells which bytes a person then edited, so downloading again and dropping the older edit replaces.

A device holds a cut file or keeps a secret in place. A browser has no place, so it is asked, before any byte of a secret is stored.

## Sending

- `archive/zip` keeps a header for each file until the end, so its memory grows with the tree. Ours spills the directory to a temporary file past 1 MiB. Python's `zipfile` checked a 4.6 GB archive of it, and `unzip` read the file past 4 GiB.
- `http.ServeContent` does the ranges. Three cases are mended before it: other units, HEAD, and a suffix of no bytes. It also sends the status before reading, so the reply's head is held until the first block has been checked.
- A zip logs and fetches 2,000 files at a time, across directories. A shard takes downloads once in 50 ms, which for each directory would have set the pace.
- Read-ahead grows only when the sender had to wait, so that slow recipients do not each hold 24 MiB.
- A wrong guess: a handler need not answer once its request's context has ended. An upload that was cut by a half-close then got Go's default, 200. The connection is now aborted.

## Measured

`go test ./test/e2e -run '^$' -bench Web -benchtime 5x`, with the whole cluster on eight cores of a shared, overloaded 32-core Xeon. The front has one connection without TLS.
The gateway's client has eight blocks out, over TLS, and checks none.

| Run | Front, MB/s | Gateway, MB/s | Upload, MB/s | First page of 100,000 files | Search | Their zip |
|---|---|---|---|---|---|---|
| 1 | 885 | 959 | 277 | 41 ms | 38 ms | 6.0 s |
| 2 | 549 | 530 | 109 | 57 ms | 50 ms | 11.4 s |
| 3 | 627 | 661 | 141 | 48 ms | 54 ms | 12.9 s |

Those are of the first version. This one, in six runs on a quiet 32-core EPYC:

| Front, MB/s | Over HTTPS | Gateway | Upload | First page of 100,000 files | Search | Their zip |
|---|---|---|---|---|---|---|
| 1,128–1,268 | 668–716 | 1,082–1,379 | 288–345 | 33–48 ms | 30–56 ms | 6.1–6.5 s |

So HTTPS gave 49 to 65% of the gateway's speed, against a goal of 80%. `crypto/tls` makes a system call for each 16 KiB, so `quiethttp` joins those. On the EPYC again:

| Version | Over HTTPS, MB/s | Of the gateway's speed |
|---|---|---|
| Joined records, nine runs | 770–941 | 63 to 68%, and 83% once, when the gateway was slow |
| Also sending one piece while the next is sealed, three runs. [Taken out](share-host-and-tls-no-gain.patch) | 799–934 | 61 to 67% |

We then guessed that the benchmark's client was the limit. A profile says otherwise: for 2.1 GB, its TLS took 1.2 s of processor, and the front's one sender 2.0 s, of which 0.5 s copied blocks into a buffer.
A download is now written straight from its blocks. That gave 855 to 942 MB/s in three runs, or 65 to 68%, and so nothing.

Then the sender was timed, for 512 MiB, in three runs of three downloads. The host took processor time from the first and the last.

| Variant | ms | Of the gateway's speed | In the second run: awaiting blocks, sealing, sending |
|---|---|---|---|
| As it was: pieces of 256 KiB, 6 blocks ahead | 757, 582, 725 | 70, 66, 64% | 50, 271, 243 |
| 12 blocks ahead | 787, 569, 643 | 80, 67, 66% | 45, 271, 237 |
| Pieces of 1 MiB | 683, 528, 638 | 79, 69, 66% | 44, 273, 196 |
| One piece sent while the next is sealed | 783, 572, 676 | 68, 71, 61% | 31, 276, 243 |
| All three | 714, 502, 569 | 76, 70, 76% | 51, 321, 82 |
| As it was, with little collection of garbage | 727, 499, 603 | 87, 70, 67% | 34, 228, 225 |
| All four | 683, 420, 518 | 87, 89, 78% | 38, 285, 79 |

So blocks are not the limit: one goroutine seals and sends, at about equal cost. Handing over a single small piece gains nothing, which we put down to each side waiting for the other to wake.
Pieces of 1 MiB would drop a reader below 35 KB/s, where 9 is enough now. So up to four pieces of 256 KiB queue for a sender, each with the whole limit.
That version has been timed only at a load of 300: 473 and 515 MB/s, against 391 and 429 before it, while plain HTTP went from 458 and 475 to 470 and 545. So its gain is not established.
What is left is sealing, which `crypto/tls` does in order and with two copies, and the garbage of a new buffer for each block.

The first page of 100,000 files took 27, 52 and 30 ms in those runs.

The demo's process, with the console, peaked at 204 MB after a 4.6 GB upload, and at 232 MB after its zip.
A download and an upload of 200 MiB each came through whole while a metadata server, a block server and a gateway were killed.
