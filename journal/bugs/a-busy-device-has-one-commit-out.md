# Busy folders waited for shards that were idle

- **Showed as:** On the reference fleet at peak, folders of over ten saves a second had a p99 of 1.5 to 3.5 s, much of it committing, with gateways half idle.
- **First guess:** A busy folder's device has one short commit out, which a round trip limits. That is what made the wait long, but the folder should never have been busy.
- **Cause:** `clock.Recent` dropped the fraction at each addition, so commits, counted one at a time, never came to more than one. A shard's ceiling stayed at its floor of eight.
  Any commit 40 ms slower than the best then shrank it further, though it had waited only for a slow disk or for its own series. A log of why each commit waited named the shard's limit in 99%.
- **Fix:** The sum keeps its fraction. Storing and proposing are timed apart, each against twice its best, and the limit shrinks only once eight commits in a row are late. A folder stops being busy as soon as a commit has not waited.

The peak's mix at 1,200 saves a second for 15 s, in 40 folders of 3 and 12, with 300 light devices and three zones all 20 ms apart. One run each, on eight cores of a shared machine at a load of about 130.

| Build | p50, ms | p99 | p99 in folders of over 100 saves a second |
|---|---|---|---|
| Before | 415 | 2,480 | 2,723 |
| The sum alone, two runs | 166, 119 | 5,932, 2,348 | 6,080, 2,622 |
| And only a standing queue | 135 | 373 | 486 |

Commits that waited for a shard fell from 7,271 to 267. Ending busy sooner was not measured alone.

## What the model then showed

With the limit free to grow, gateways short of processor time carried only 78% of their capacity. A shorter span, and waiting for each cut to take effect, reached 84% at best.
Two more faults were mended together, and it carried 99%. Another gateway's commit waited behind one of this gateway's that lacked room in its shard. And the best time was forgotten at 10 ms a second even while the limit kept a queue, so both grew.

Offers for several commits at once were not built. Three light devices 20 ms away now carry 1,912 of 2,000 saves a second without, with the servers' data in memory.

- **Tests:** `TestOneAtATimeComesToASpansWorth`, and those in `gateway/admission/shard_test.go`.
