# One repair stalled the whole mount

**Found by** a model reviewing the design.

**How it showed.** With a repair's copy to quarantine slowed by 2 s, and the damaged file opened meanwhile, `stat` of another file took 1.8 s.

**Cause.** A repair held its body's lock across that copy and a sync. An open takes the same lock under the core's. The sync that ends the filling of a large file did the same.

**Fix.** Repairs of a body take turns by a lock of their own. They free the body's for the slow steps, and then ask again whether it still holds their block.

**Dropped.** Sparing only the open its lock. The start of an edit takes that lock too.

**Left.** Applying an edit in place still holds the body's lock across a sync of the journal and the copy of its pages.

**Test.** `TestARepairHoldsUpNoOpenAndNoOtherFile`, which hung before, and `TestARepairDoesNotUndoAnEditThatOvertakesIt`.
