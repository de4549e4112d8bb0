# The syncer

## The problem

The core decides what must move, and the link retries for ever. Something between them has to decide when to send, how
much at once, and when to stop hoping. Each rule below came from a measurement or a failing test.

## Commits rest during a burst

A folder has one commit out at a time, and the next takes whatever has queued. We expected that to batch enough. It does
not: a commit takes about 3 ms, so an untar sent one for every two files. On a quiet 32-vCPU guest, 10,000 files took
5.4-7.1 s with the device paused and 14.3-18.6 s while it synced. Every request was about twice as slow, even those that
touch no lock, so we blame the thousands of thread wake-ups a second on a machine that also ran the servers.

| Option | Verdict |
|---|---|
| A fixed delay before each commit | Delays a lone save, which is the number that matters |
| A cap on commits a second | Also slows a program that saves, waits and saves again |
| Rest after a commit, in proportion to its ops beyond two | Chosen |

The rest is 2 ms an op, up to 25 ms, and none when a backlog fills commits anyway. It feeds itself while saves keep coming
and ends with them. With the other changes in [mount](mount.md), 10,000 files reached a second device in 5.3-6.1 s instead
of 11.5-14.3 s. A lone 16 KiB save took 7.0-7.4 ms at the median against 6.0-7.4 ms (three alternating runs). The cost is up
to 25 ms for a save that follows a burst in the same folder from the same device.

## Each block goes once

Full blocks are sent while the application still writes, and the sealed file's upload then asks which are missing. On
loopback few are. Under a 20 MiB/s limit nearly all were still queued, so they went twice: 100 MiB took 200. A faster writer
made the whole transfer slower for the same reason. Now an upload claims its blocks before it asks, waits for those that
another holds, and asks about those again.

Those early blocks also filled one shared queue, ahead of any other file. A file may now have 8 of the 12 blocks in flight.

## Limits

One token bucket would put a small save behind 32 MiB of large blocks. Small saves have a bucket of their own at the same
rate, and charge the large one too, so the total holds while large transfers give way. Waiting goes in 64 KiB slices, and a new limit
wakes the waiters: at first, lifting a 16 KiB/s limit took half a minute to have any effect. Downloads are charged as they
arrive, so the first few blocks come at full speed.

## When to give up

| Caller | Gives up |
|---|---|
| Commits, uploads and snapshots | Never. After 3 s of refusals `status` says why |
| Reads on demand, downloads and history | At once when paused, after 3 s with no gateway, or after 20 s of refusals other than overload |
| `wait` | At its time-out |

The 3 s lets a read outlast a move to another gateway. Both the report and the 20 s were missing at first: a full cluster
looked like a slow upload, and a read with every block server down had no end. A plain deadline was rejected because a slow
link would then never finish a block.

A pause does not survive a restart. A device that is silently offline after a reboot seemed the worse surprise.
