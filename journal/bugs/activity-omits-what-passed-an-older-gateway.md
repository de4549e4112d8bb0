# Activity omits what passed an older gateway

- **Case:** The metadata servers and the devices are upgraded, and one gateway is not yet. What people save and download through it is missing from `activity --user` for good, with no note. Needs $VOUCH_V5.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: Gateways put the user on a commit, and the client seems to drop a report of downloads that is not served.
- **Fix:** Open, and weighed without a trial. A shard does not know whose a device is, so each such commit would have to ask the control group. Asking by the person's devices afterwards would give them what a device did before it was theirs, since no time of assignment is kept.
  Either is code for a release that is two behind. Upgrading the gateways before the first `user assign` avoids it.
- **Marked test:** `issues/audit-gaps/activity-omits-what-passed-an-older-gateway`.
