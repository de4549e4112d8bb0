# A restore lost a device's rewind

- **Who found it:** a model testing the operator's tools.
- **How it showed:** files were spoilt before the backup and rewound after it. A device with a disk budget sent none of its rewind again, though the servers had every block. Another was stopped by the brake for scrambling 500 files.
- **Cause:** the device did not remember that the work was a rewind. It looked for the blocks only in each file's newest revision, and sent plain edits.
- **Fix:** it remembers, reads such a file's history, and sends the op as a rewind to the revision that had those bytes. A rewind's deletions go as a rewind's too.
- **Cost:** one byte more for each file that a device has worked on, and one question for each rewound file after a restore. Work that an earlier release recorded lacks the mark.
- **Test:** `TestADevicesRewindIsSentAgainAsOne`.
