# After a restore, an edit of a file on demand was not sent again

**Found by** a model testing the operator's tools.

**How it showed.** A device with a small budget appended a line to a large file after the backup. After the restore the file went back to the backup's, and quarantine had a fragment that could not be restored.

**Cause.** Work was sent again only if the whole file was on the device, though the servers had every block but the changed one.

**Fix.** It is enough that the blocks which differ from the servers' revision are here.

**Cost.** One page is read of each such block.

**Test.** `TestAnEditOfAFileOnDemandIsSentAgain`.
