# An upload passed the search of the queue

**Found by** `TestAPlantedSecretReachesNoServer`, whose seed 25 failed in 6 runs of 60.

**How it showed.** A block of a large file that was to stay on its device reached a server. No commit named it.

**Cause.** The queue is searched for a stopped file's kin after 200 ms, or before a commit. An upload could be taken first.

**Fix.** It is searched before an upload is taken too. All seeds then passed 200 runs of 200.

**Cost.** One look at an empty map for each upload, and a search that would have come anyway. Not measured.
