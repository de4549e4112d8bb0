# Racing changes to different extended attributes lost one

- **Who found it:** models testing names and everyday use. One testing the operator's tools found the same after `drop-history`.
- **How it showed:** a tag set offline erased a colleague's comment, with no word.
- **Cause:** the shard merged the list as one value. It also took the second of two queued ops to have seen the first one's merged result, and merged nothing once the parent revision was gone.
- **Fix:** the merge is by name. An op's memo keeps what its author had where that differs from the revision, or the revision is dropped. With an expired parent, a save leaves the mode and attributes alone.
- **Cost:** shard format 5. If the merged list would pass 64 KiB, the later one stands. From format 7 its revision is marked, and history has the earlier list. A directory cannot be marked, so there the later change is refused.
- **Tests:** `TestRacingChangesOfDifferentExtendedAttributesAreAllKept`, `TestExtendedAttributesThatCrowdOutAColleaguesAreMarked`, `TestAnOpWhoseParentHasExpiredUndoesNoMoveOrAttribute`.
