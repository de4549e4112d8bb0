# A cancelled flush passed for damage

- **Who found it:** a model, in the servers' logs of `zone-loss.toml` on the reference fleet.
- **How it showed:** a metadata server that was catching up after 20 s of silence called its disk damaged and began again from nothing, twice in 8 s. The next zone was wiped just then, so one replica in three was left, and nothing committed for 25 s.
- **Cause:** installing a snapshot cancels a flush that has keys on both sides of that group. Pebble makes the flush again, but also reports it as a background error, which it does not do for a cancelled compaction. We take any such error that is not the system's for damage.
- **Why small runs missed it:** a flush notices only between two of its tables, so it needs several megabytes, and a snapshot at that moment.
- **Fix:** that error is passed over.
- **Test:** `TestASnapshotThatInterruptsAFlushIsNoDamage`.
