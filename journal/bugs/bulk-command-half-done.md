# A very large command failed half done, and a rewind could be audited twice

**Found by** a model reading the manual's limits.

**Cause.** A change of over 20,000 items goes in parts, so that it holds up no lease, and a mistake in a late part was found after the early ones had applied. A note for the audit log had no id, so a retry after a change of leader was logged again.

**Fix.** Such a change is first tried, in slices that each carry the earlier folders and devices which they name. The leader runs the real rules on them, and writes nothing. A note has an id from control format 3.

**Rejected.** One command of any size: gateways' leases wait behind it.

**Left.** An outage, or another administrator's change between the trial and the parts, can still end it half done. The error says how far it got. Servers of the last release make no trial.

**Cost.** One new call, `meta.try-change`, and a key for each note.

**Tests.** `TestABulkChangeWithOneBadItemChangesNothing`, `TestACopyOfANoteIsNotLogged`.

**Looked at again,** on paper. Only a command that is staged unseen and then switched on at once could be whole through an outage, and every read of devices and members would have to know of it. That is a new mechanism in the control group, for a fault that loses nothing and says so.

**Marked:** `TestABulkChangeThatMeetsAnOutageIsWholeOrAbsent`.
