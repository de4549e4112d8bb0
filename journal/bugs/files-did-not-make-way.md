# Saves failed on a device whose files could have made way

**Found by** a tester, a model. Each test is a script in `transfers`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After leaving a folder, nothing was evicted for ten minutes | That folder's file stayed on the list of victims, which is made anew only once empty | A round that ends short of room ends the list | `nothing-makes-way-after-leaving-a-folder` |
| Old revisions stayed, whose successors did not fit | Only what a name shows could be evicted | Such a file is a victim like a whole one, once the servers have read its new blocks. It goes on demand, unless it is pinned | `outdated-files-do-not-make-way` |
| An import failed after two minutes of steady uploading | Blocks that go up ahead of their save did not count as progress | They do | `import-fails-while-its-upload-progresses` |
