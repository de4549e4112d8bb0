# LibreOffice overwrote a colleague with the save after a slow one

- **Who found it:** a model that paused LibreOffice for 3 s at each open of a stale save in turn, while tracing [another fault](a-child-read-for-nobody-past-256-descriptors.md).
- **How it showed:** with the pause at any of the four opens after its rename, the next save, over 10 s later, replaced the colleague's revision.
- **Cause:** the name is kept for two seconds, so it reopened the colleague's revision and held that, unread. A stale program's save was only recognised by its holding an *older* revision, so its next backup counted as reading.
- **Fix:** a program that holds the document for writing and opens it again beside its lock is saving, stale or not. A reload reads through the first descriptor, and still counts.
- **Cost:** none.
- **Test:** `TestAnOfficeProgramThatIsSlowToReopenItsStaleSaveOverwritesNothingWithTheNext`.
