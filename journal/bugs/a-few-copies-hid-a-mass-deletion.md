# A few copies hid a mass deletion

- **Who found it:** a tester, a model, in the console.
- **How it showed:** 30 of 1,500 files were copied to another folder, and all were deleted. No alarm came, and 767 were counted.
- **Cause:** one op that version control or another folder keeps took its whole commit out of the count.
- **Fix:** only those ops are left out, with the commit's directories, whose removals carry no such mark. The brake already judged each op, and the test shows that too.
- **The opposite error:** an approved deletion raised a lasting alarm when a new leader counted again, if the device had been stopped since. A brake's record now keeps the time of its last approval, from shard format 8.
- **Tests:** `TestAFewCopiesHideNoMassDeletion`, `TestARecountLeavesOutOnlyWhatIsKeptElsewhere`, `TestAnApprovalIsRememberedThroughALaterStop`.
