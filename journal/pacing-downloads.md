# Pacing downloads

## The problem

A block that has been asked for cannot be called back. So a read [waited behind whole blocks](bugs/a-read-shares-the-link-with-downloads.md) on a thin link, and an office's bringer filled its link's queue and passed nothing on until it had 4 MiB.

## The design

`GetBlockRequest.part` asks for some leaves with their proof. A patch, a compressed block or an older gateway answers with the whole, so each block's first part goes alone.
`pacer.Window` bounds the bytes out by the queue that answers meet: 20 ms in a site. Outside one it was tried with 1 s, but is not used: its cost to fast links was never measured. On a fast link it soon has room for whole blocks. A cold window costs two or three round trips.

## What was tried

Bed figures are single runs at a 32nd, with two offices of 24 or 50, on a shared machine at a load of 130 to 470. A block needs 1.1 s on the link.

| Option | Result |
|---|---|
| The round trip is the quickest answer of the last 30 s | Its own queue lengthened that without end: at 0.5 Mbit a first block took 518 s for 67. It is now forgotten only when idle or at the least window |
| The queue is the answer's time less the round trip | A block took 1.5 s, and up to 6.6 s in the author's office, where questions wait behind the upload |
| **The gateway stamps each part, and only the way down counts** | Chosen. Not measured alone |
| Slack of 150 or 500 ms, leaving the rest to TCP | 1.4 to 2 s, and 900 to 2,900 drops an office |
| A lane of its own, or the four bulk lanes | No better than the main connection, and 0.2 s to dial |
| The window jumps to the rate times the target | Bursts after a loss ratcheted it to 500 KiB, with a loss every 0.2 s |
| **It closes half of the gap each round trip** | 1.17 s, and 8 drops |
| Heeding every answer | Scheduling noise held one bringer to 1.6 s. It heeds the least of six |
| Slack of 8, 12, 15 and 25 ms; several runs at once on a quiet machine | The file took 17.7 and 19.7; 17.6; 12.7 and 16.6; and 12.6 s. So it is 20 |

## Left

- A bringer still takes about 1.3 s a block. I did not find the rest.
- It gives way to other programs' queues for up to 2 s at a time. That was not measured.
- Awaited blocks, and those of up to 1 MiB, are not paced. Compressed ones are not cut.
- At a gigabit the window grew to 16 MiB, probably since the wait in `link.fetchWindow` does not count.
