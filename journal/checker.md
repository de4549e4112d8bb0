# Checking full devices from outside

## The problem

The checker must share no logic with the client, yet judge thousands of full devices that draw their own op ids, and 2.4 million commits within a minute or so.

## Options

| Option | Verdict |
|---|---|
| Record each op and outcome inside the client, and model parents and ids | Not built. It would trust the client's own idea of the parent, which is the thing most likely to be wrong |
| Model a file as a compare-and-swap register of *content*: the application read X and wrote Y, and wins exactly if the file still held X | Chosen. It needs only what an application knows, and light and full devices share it |
| Check on each machine, shuffling histories by folder | Not built. One machine checks a synthetic history of peak's size in 3.9 s on 32 shared cores, so all records go to the first load machine |

Every save has unique content, so a good history gives Porcupine one order of winners and it never backtracks. A full device's save is tied to its revision by device, name and content digest.

## What it found

- Thinking the model through exposed a hole in the protocol before there was code: a queued move lands on top of someone else's write, and the write queued behind it then looks current. The shard now gives such a move a derived id.
- A silent overwrite, about once in 10,000 saves on hot files: an application read a file just as a newer revision replaced it, and was taken to have seen the newer one.
- A false conflict, after a device's offline saves had followed a conflict copy through a rename.
- A rename followed at once by a replace was sent as a creation and a deletion, which cut the file's history.

## Where the checker was wrong

Each change had a second reading before it was kept.

- It called a write to a deleted file an overwrite if its base was old. Nothing alive is replaced, and an edit beats a delete, so that is allowed.
- It required every empty save to be published. An empty file waits briefly, as the first step of a longer save. The first fix excused all empty saves, and review rejected it: now only one that the same device superseded is excused. Empty saves also share one digest and were matched to each other's revisions, so the application now gives each a unique modification time.
- A fix that let any deletion stand for a rename was also rejected in review. The client was changed instead.
- It dated an index rollback by the plan, while the device died a few milliseconds later.

## The fault disk

It writes through to the wrapped file system and keeps an undo log, so a power cut is a matter of taking changes back. Keeping writes in memory until a sync would have been simpler, but then real files would not show what a program had written, and tests damage those files from outside. Removed files wait in a hidden directory. That inflated link counts, by which the client tells files apart, so the disk subtracts them.

## Random workloads

Workloads drawn at random from every key and event, with files of 0 and 1 bytes, on two cores, found one fault in the
product and two in the rig, in 280 runs.

- After an index rollback, an unsent new file whose bytes equalled some other file's revision was removed instead of
  quarantined. Files of one byte made that common; an offline copy is the real case. Bytes now count as safe only in the same
  file or under the same name.
- An empty save that its device superseded was excused only under the same name. Another device had renamed the file in
  between. The excuse now follows a rename in the log, if the next write read the file empty.
- A power cut crashed the simulated application if the device was offline with a stale index, and so could list nothing.

## Hearing is not reading

The checker gave promise 4's 10 s to the *news* of a revision. It printed "Every promise was kept" for a run in which 13% of saves took over 10 s, and the figures that
contradicted it were on the same page. It now gives them to the content: whole up to 1 MiB, and otherwise opened.

| Question | Choice |
|---|---|
| Fail on `over_10_s`? | No. That runs from when a save was due, and a commit that waits is allowed. The verdict runs from the acknowledgment, and `late` counts it |
| When is a full device's commit acknowledged? | The checker cannot see that, so it takes the first moment at which any device knew of the revision. That can only be stricter where another member heard before the author |
| Time a full device by its application's read? | No: reads wait for one of 16 seats, which would judge the simulator's queue. The client's own word is timed, and the read that follows must not get older content. A client that said "shown" of a small file before it had the bytes would still get by |
| Excuse a device that cannot keep up? | The promise does so only if its status says so, and no status can yet. So there is no such excuse, and no code for one |
| A large file that streams | A sighting of its own, `Streaming`, which counts for files over 1 MiB. At first no device reported it, so every large file was held to its whole download. [They now do](sites-and-zones-in-the-simulator.md#a-large-file-that-streams) |

Two allowances remain that are wider than the promise's words. Any server's partition stops the clock for every device, as do several servers down at once. And with `--own-servers` the
clock starts at the end of the run. The report counts what they let off as `late.excused`.

The first broken build for this slowed `link.Fetch`, and full devices passed. They fetched through `link.Get`, as all [now do](one-client.md).
