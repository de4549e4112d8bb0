# Activity omits what passed an older gateway

- **Case:** The metadata servers and the devices are upgraded, and one gateway is not yet. What people save and download through it is missing from `activity --user` for good, with no note. Needs $VOUCH_V5.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: Gateways put the user on a commit, and the client seems to drop a report of downloads that is not served.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/audit-gaps/activity-omits-what-passed-an-older-gateway`.
