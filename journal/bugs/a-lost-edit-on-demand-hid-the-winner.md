# A lost edit of a file on demand hid the winner

- **Who found it:** a model that tested the device's core.
- **How it showed:** an append to an evicted file waited behind an upload, and lost to a colleague's save. The name showed the loser beside the colleague's marker until the upload ended.
- **Cause:** only a save with all of its bytes here could step aside as a conflict copy.
- **Fix:** so can one on demand, since its blocks are fetched by hash under any name. One that is still arriving waits for that.
- **Test:** `TestALostEditOfAFileOnDemandStepsAside`.
