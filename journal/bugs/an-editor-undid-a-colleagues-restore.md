# An editor undid a colleague's restore

- **Who found it:** a model that tried the faults which the journal admits.
- **How it showed:** an editor saved over a colleague's text, the colleague restored that, and the editor's next save replaced it with no copy and no mark.
- **Cause:** a colleague's content was known by its bytes, which the editor had once read. An exception covered only a restore that directly followed the save.
- **Fix:** content that arrives is known by its bytes and by the revision that wrote them, 32 bits of each. Whoever holds just those bytes is still current. The exception is gone, and no stored format changed.
- **Rejected:** widening the exception by searching the programs' records at each arrival. It misses a file that is deleted and made again.
- **Tests:** `TestAColleaguesRestoreIsUnreadThoughItsBytesWereOnceRead`, and its opposite, `TestAProgramThatHoldsTheRestoredBytesIsCurrent`.
