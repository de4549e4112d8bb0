# A connected device showed a marker without its data

- **Who found it:** a model that read the code behind promise 7.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A disk filled in mid-download, and the old revision read beside the marker | A halted index counted as being offline | While connected, a file goes back only if nothing later shows for good | `TestAFullDiskTakesNothingBackFromBehindAMarker` |
| After a pause in a join, files gave `ENOENT` | Lookups waited only while a snapshot was being fetched | They wait from its start until one is whole. The count of snapshots is gone | `TestALookupWaitsBetweenTwoTriesAtASnapshot` |
| A queued change of a directory's time hid a colleague's swap of it | Only a regular file's move or content passed queued edits | Directories and links do too | `TestAQueuedTouchHidesNoColleaguesChange` |
| A file on demand that was open for writing stayed old for its program | Without its header, a size in whole pages passed for a database's | Such an open fetches the header, and keeps it in memory, since a read on demand may store nothing | `TestAnOpenFileOnDemandIsNoDatabaseForLackingItsHeader` |

- **Open:** a file that went back offline stays so if the device returns with a full disk. `TestADeviceThatReturnsWithAFullDiskShowsNoMarkerBesideOldData` is marked.
- **Open:** offline, a revision that only `stat` has met goes back, after a power cut as after a pause. Counting `stat` as an open would have any `ls -l` cost a laptop its readable copy. `issues/markers/power-cut-takes-back-an-arrival-that-had-shown` is marked.
- **What failed:** never going back while connected. A revision that arrived as the disk filled then left its file unreadable, with no marker to protect.
