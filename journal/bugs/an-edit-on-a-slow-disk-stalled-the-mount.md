# An edit on a slow disk stalled the whole mount

**Found by** a tester, a model.

**How it showed.** While each write to one large file took 6 s, a second edit of it made the open of another file take 5.4 s.

**Cause.** A draft cannot begin while the last save is being copied into the file's body, and it waited for that with the core locked.

**Fix.** It waits first, with the core unlocked. That open now takes 0.04 s. The copy can still begin in the microseconds between that wait and the draft.

**Cost.** The first write of an edit tries two locks.

**Test.** `conceded/edit-on-a-slow-disk-stalls-the-whole-mount`.
