# A save that was fsynced and closed was held after a power cut

**Who found it:** a model running the independent check: "was fsynced and closed, and is not in the history".

**How it showed:** a program wrote a new file, fsynced and closed it, and the power failed 39 ms later. The file came back whole but held,
"because the device stopped while it was being written". The check discards drafts, so it ended in quarantine. It should have been uploaded.

**Cause:** a close after an fsync marks the draft as finished, so that a crash before the seal is durable changes nothing. That decision was stricter than the
verdict at the release. The writer took its jobs through a pipe from its parent, and the parent got `EIO` from a rotten file while the save was being written.
The verdict ignores a parent that still has the pipe open, but the mark did not.
A twin, found by reading: no mark was made if a held file that had been read had the same *size*, while the verdict compares the bytes. Frames of a render all have one size.

**Fix:** the mark ignores such a parent, and compares the bytes.

**What is left:** a writer that itself got an error from the mount, or whose producer did, gets no mark, since the verdict depends on how that program ends.
If the power fails before the seal is durable, its file is held whole.

**Cost:** a synced close reads the file once more if a held file of the same size has been read.

**Tests:** `TestAParentsErrorKeepsACloseFromCommittingOnlyIfItEndedTheInput` and `TestASyncedSaveAsLongAsAHeldFileOutlastsAPowerCutUnlessItIsACopy`. Both failed before.
