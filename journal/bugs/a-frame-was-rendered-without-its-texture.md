# A frame was rendered without its texture

- **Who found it:** a tester, a model, with Blender on a node that keeps textures on demand.
- **How it showed:** 3 s into an outage, the first read of a texture failed. Blender painted it magenta and exited with 0, and that frame replaced the good one everywhere, unmarked.
- **Cause:** only a read that was under way waited out an outage. And an error counted only against files that its program had open at the time.
- **Fix:** every read on demand waits until the outage is 70 s old. A failed read or open stays in the record of what its program knows, which outlasts the client, until it has read the file. What it then saves is held, with or without fsync. A temporary or ignored file only carries the reason, and is held by the rename that lets it out: not until then is it known whether it is an edit.
- **Healthy twins, which sync:** an edit of a file that the program has read, a log, a database, and the work of shells, copiers and version control. Accepting one held file frees the program's next ones, or an editor would be held for days.
- **Cost:** for a laptop's first 70 s without a network, a read on demand waits where it failed at once.
- **At first** only overwrites were held, to spare such a batch. But a render's frames are mostly new files, and the next job does not look at marks.
- **Wrong at first:** it asked whether the program was a shell as its save was judged, when one that has just ended no longer looks like one. Ten real jobs were run beside the last release, and only that differed.
- **Rejected:** a time limit, since a render goes on for hours with what it loaded at its start.
- **Then a batch that skipped an unreadable file had all its later outputs held,** 300 in one test. Its calls are a render's: a failed read, another read, a write. Only names differ, so the rule goes by them: an output is free if it is called after an input that was opened since the failure, and the program has so converted a file of the unreadable one's directory and extension.

| Weighed for that | Why not |
|---|---|
| Free what follows the program's next input, as for a held file | A render reads its other textures next |
| The same, but only after one output has been held | A render that lacks a fixed texture and reads a plate for each frame would be freed from its second frame |
| Only ask for an input's name | `shot.png` is called after `shot.blend`, and a photo after itself though its watermark failed |

- **A failed lookup or listing now counts as a failed read does,** until that program gets an answer there. A fork takes on its parent's failures. A child that runs another program does not, or one failed thumbnail in a file manager would hold the work of every editor that it starts.
- **Left:** a batch whose outputs are not called after its inputs is still held. So is a program whose second try the kernel answers from a listing or a directory that another program has fetched.
- **Tests:** `TestWhatAProgramSavesWithoutAFileThatItCouldNotReadIsHeld`, `TestAReadOnDemandWaitsOutAnOutage`, and those in `skipped_test.go`.

## Tested by another model

These synced unmarked, the first three on real mounts:

| Case | Cause | Rule now |
|---|---|---|
| One Blender renders two scenes, which link an unreadable library that lies beside them. The second passed for a batch's output | Only the first failure was heard, and dated | An input must follow the file's last failure |
| A program opens its scene again after the failure | Only the latest opening counted | No input of that directory from before the failure may be in the output's name, unless it is only part of the source's, as `a` is of `a_2` |
| `0001-0004.bin` is made of four frames, less one | It is called after the last | The same |
| A renderer has read a texture, a colleague replaces that, and the second reading fails. Nothing was held | A stale program's failure was not recorded, since its record keeps what it knew | It gets a second record, until it has read the file to its end |

- **Still syncing:** a loop, a pool of forks, and a loop that opens its output first, as root and as a user.
- **Cost:** a batch of up to 64 files that looks at all before it converts any has those ahead of the unreadable one held.
- **Left:** past 64 inputs the first frame is forgotten, so a long film passes. Asking that an output be begun after the failure would not catch one that is written at the end.

## A batch is marked

A batch that needs the unreadable file for every output, such as a watermark that lies among its photographs, had been listed as a limit, since its calls and names are those of one that skips an input.
That proves that the two cannot be told apart, and not that both must leave in silence. The failure was ours and was seen, and a harmful history with a commoner healthy twin is what a mark is for.
So a batch's outputs now leave with a mark until its program has read that file. The long film gets one too.

- **Cost:** a batch that only skipped a file has all its later outputs marked, where the last release left them unmarked. It takes a failed read, so an outage of over 70 s or a device that was offline. That batch also lacks an output, of which nothing else told.
- **Wrong at first:** an editor's temporary file is called after its document, and so passed for a batch's output and kept the mark. The rename that shows an edit now takes either mark away.
- **Still open:** neither is held. `TestABatchThatLacksItsWatermarkIsHeldThoughThatLiesAmongItsInputs` requires the mark, and is marked for the hold.
