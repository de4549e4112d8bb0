# A folder's rename still drops a container's volume, now and then

**Found by** a full run of the tests. **Open.**

**How it showed.** After `folder rename`, what a job wrote to its private volume reached a colleague: once in four full runs, and in 5 of 40 runs of the script, 16 at a time.

**A wrong guess.** Its mark had been removed because it passed three times, with no change to the product. The other two scripts of volumes that lost their marks then passed 40 of 40.

**Cause.** Not traced, and no fix was tried.

**Test.** `contracts/folder-rename-drops-a-containers-private-volume`, marked again.
