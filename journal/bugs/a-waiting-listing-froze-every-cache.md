# A listing that waited froze the caches of every folder

**Found by** a tester, a model. It came with 822962b8, which made a listing wait for a new folder's names.

**How it showed.** While an `ls` waited for a large new folder on a thin link, another folder showed a marker beside old bytes, sizes and listings, for 13 to 34 s.

**Cause.** The waiting call keeps its directory locked in the kernel. The one sender of notices blocked on it, and one overdue warning turned off all warnings.

**Fix.** Both go by directory. One that stays locked for 250 ms has its notices left behind, in order, and the rest go on. `wait`, fences and the end of an expectation still wait for all of them.
Waiting in `opendir`, which holds no lock, was not taken: a lookup waits too, and locks its parent.

**Cost.** A goroutine for each directory in a batch of notices.

**Tests.** `TestALockedDirectoryHoldsUpOnlyItsOwnNotices`, and `history/listing-a-new-folder-freezes-another-folders-names`.

[A move into the new folder](a-move-into-a-new-folder-froze-the-old-directory.md) froze the directory that it left.
