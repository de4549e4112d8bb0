# The pieces of a resumed upload fill a quota

- **How it showed:** 12 MiB went up at 3 Mbit into an empty folder with a quota of 20 MiB, while both gateways were killed every 9 s. After nine kills 28.5 MiB had been sent, and the file had not arrived.
  It did once the link was sound, and then a colleague's 5 MiB did not fit.
- **Cause:** each piece counts as an upload for an hour, beside the block that it was joined into.
- **The same cause** refused a file that was written in two passes: the first went up early, and counted against the save.
- **Fix:** A device says when it asks on behalf of a finished save. If that fits beside what is stored and the other finished saves, it is admitted until stored and uploading together are twice the quota (shard format 7).
  Early blocks and pieces stop at the quota as before, so they alone never keep out a save that fits. A small save that was sent unasked and is refused asks at once.
- **Weighed:** Forgetting the pieces lets a device store without limit, since they take their room until they are collected. Sending nothing early under a quota costs every large save its head start.
- **Cost:** At worst a folder has three times its quota on the disks for an hour, where it had twice. A save whose blocks went up early costs one more entry in the shard's log, under a quota.
- **Wrong at first:** I weighed each save against what is stored alone. A tester raced three that fitted one at a time. All went up, and the losers kept out a colleague's. The shard now records which uploads a save names.
- **Still open:** Once the quota is full of pieces, an upload stops resuming and sends whole blocks. Marked test: `TestPiecesOfAnAdmittedSaveAreAdmitted`.
- **Tests:** `TestUploadsOfNoSaveLeaveRoomForOneThatFits`, and the scripts `pieces-of-a-resumed-upload-fill-the-quota` and `file-written-in-two-passes-is-refused-by-a-quota-that-it-fits`.
