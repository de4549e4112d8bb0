# Older work that was sent again undid a colleague's `vouch restore`

**Found by** a model testing the operator's tools.

**How it showed.** After the backup Ana spoilt one file and deleted another, and Ben put both back. After a restore, Ana's older changes were sent again and won, with no conflict copy.

**Cause.** Ben's content equalled the backup's, so he sent nothing, and nothing stood in the way of hers.

**Fix.** A device remembers the position at which it last wrote a file. If that is past the revision that the histories share, it sends the content again even when it is equal, with the shared revision as its origin.
Under format 5, content that is put back counts as written, so Ana's edit becomes a conflict copy and her deletion is dropped.

**What failed.** Comparing content ids, which the index does not keep for a settled file. And sending a plain write, which the shard takes for a touch.

**Cost.** Eight bytes for each file that a device has changed in 90 days. Work stored by an earlier release reads as before.

**Test.** `TestOlderWorkThatIsSentAgainDoesNotUndoAColleaguesRevert`, in both orders.
