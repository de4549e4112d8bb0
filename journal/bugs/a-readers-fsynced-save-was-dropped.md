# A reader's fsynced save was dropped

- **Who found it:** it was left open by [the fix for busy new files](a-busy-new-file-never-left.md).
- **How it showed:** a program that had read an ignored file saved a new one with fsync, and changed it within 2 s. The first save was in no revision and no quarantine.
- **Cause:** sending it could leak a secret that the second had taken out, and quarantine met a Vim that had `.env` open, ran `:saveas` on another file and saved again.
- **Fix:** it goes to quarantine. It leaves instead if its author knows the same bytes from a file that syncs, as that Vim does. An edit in place now counts like a replacement.
- **Rejected:** quarantining beneath an append or a transaction. An application that loads `.env` and fills a new log or database would leave an item for each step, all of them contained in the last. That one counts as fsynced in their stead.
  And searching the ignored files for the save's text: it would miss whatever was encoded, and read any amount under the core's lock.
- **Cost:** such a program that fsyncs a new file several times in its first 2 s, and then stops, leaves an item for each save but the last.
- **Tests:** `TestACopyOfASecretThatAReaderRedactsGoesToQuarantine`, `TestAFsyncedSaveOfAReaderOutlastsWhateverFollowsIt`, `TestAReadersCopyOfASharedFileIsARevision`.
  The second takes over the row of `TestWhatIsBuiltOrBlankedInStepsLeavesInNone` that demanded an empty quarantine after an edit.
