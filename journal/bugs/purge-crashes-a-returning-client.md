# A purge crashed a returning client, at every start

**Found by** a model testing the operator's tools.

**How it showed.** A device was away with one unsent save. A colleague edited one file and added another, which was purged. The device's client
died of a nil pointer when it connected, six times in six. So did the fifth release's.

**Cause.** A purge turns a file's first revision into a deletion, of a file that the device has never had. `isRenamedOver` asked the missing revision
for its kind, which is `FILE` for nil, and then read its content. It got there only if the deletion's author had overwritten a file within 64 revisions.

**Fix.** The client tests for nil. For released clients, gateways give every deletion of a purged file the author `a purge (administrator)`, who never overwrites anything.
That covers the purge's own last revision too, which crashed a client after its administrator's rewind. The log keeps the true names.

A snapshot in place of such revisions was the other choice. It needs to know each client's release, and costs every member of a large folder a whole listing for each purge.

I searched for other getters whose zero value lets a nil message through to a field, and read the device's uses of `Remote` that no `Alive` guards on their line. None can meet nil.

**Cost.** `vouch watch` names the purge, and not the administrator, for that deletion. The audit log has the administrator.

**Tests.** `TestADeviceWithUnsentWorkTakesThePurgeOfAFileThatItNeverKnew`, `TestWhatAPurgeLeavesReachesDevicesInTheNameOfNobodyWhoSaves`.
