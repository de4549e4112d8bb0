# A bit that flipped in a queued op was sent, if later work amended the op

- **Found by:** The fault campaign, at seed 140004132.
- **Showed as:** A healthy file went to quarantine as "damaged on this disk", since its op named a block that never existed. With the flip in the name, everyone got a file called `bover` in place of `cover`.
- **Cause:** `saveOp` gave an op a new checksum each time that it was stored. Of its eleven callers that changed a queued op, one checked the old sum first.
  The commonest was this round's: a rename or deletion marks its file's queued creation.
- **Fix:** `changeOp` is the only way to change one. It takes the index's copy if the op is altered, and gives no new sum if both are.
- **Cost:** One more checksum for each change.
- **Test:** `TestAnOpThatChangedInMemoryIsMendedThoughLaterWorkAmendsIt`.
