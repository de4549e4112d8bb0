# An fsynced save was taken back if a child had inherited the file

**Found by** a model testing the fixes to finished saves.

**How it showed.** A program forked a pool inside `with open(...)`, synced and closed the file, and stayed. When the client stopped, the save went to quarantine as torn.

**Cause.** The mark of a finished save was taken back if no release followed in 500 ms, or if any program died with the file, whoever that was.

**Fix.** Only authors count: the opener, those that wrote, and their parents. The mark goes if one of them still has a descriptor, or dies with one.

**Cost.** One listing of `/proc/PID/fdinfo` for a close that no release follows. A mapped file, or a program that the client may not look into, is still in doubt, and loses the mark.

**Test.** `TestAnFsyncedSaveSurvivesThoughIdleChildrenInheritedIt`.
