# A stopped file took deleted files' saves with it

**Found by** a model attacking [the fix for queued leaks](queued-text-left-though-it-was-made-private.md), which caused it.

**How it showed.** Offline, a file was saved and deleted. Its saves were in no revision and no quarantine once its directory was moved to an ignored name, or a rule stopped a copy that had been edited since.

**Cause.** Why a save was dropped decided whether it was kept, and the stopped file's own dropped saves counted as still here.

**Fix.** Each save goes to quarantine at the one place that drops it, unless a stopped file has those bytes now.

**Test.** `TestWhatIsDroppedWithAStoppedFileIsInQuarantine`.
