# Edits of a save that won after all became a conflict copy

- **Who found it:** the independent check, with the fresh seeds 8417, 8424 and 8427. [The fix for queued saves](118-a-queued-save-hid-a-colleagues-revision.md) caused it.
- **How it showed:** a device had two saves of a file queued, some way apart. A colleague edited the file and then deleted it. The first save brought the file back, as it should.
  The second became a conflict copy of the first, and the name showed the first again. So too if the colleague's last save equalled the first. Nothing was lost.
- **Cause:** a colleague's edit marked every queued op of the file as beaten, and the mark lasted until the queue had none left. Three seconds later the second save was shown as a copy, which binds the servers.
- **Fix:** the mark ends when an op is answered and its own file holds what it saved.
- **What was rejected:** judging from the servers' newest revision alone, with no mark. After a colleague's touch, that does not say whether an op's parent held the same bytes.
- **Cost:** none.
- **Test:** `TestChangesFollowAQueuedSaveThatWinsAfterAll`. Nine of its twelve cases failed before.
