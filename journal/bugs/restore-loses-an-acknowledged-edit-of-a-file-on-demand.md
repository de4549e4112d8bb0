# Restore loses an acknowledged edit of a file on demand

- **Case:** After a backup, ana edits a file, and then ben, who keeps it on demand, appends to it. Both are acknowledged. After a restore neither is sent again, though both devices connect and each still has the bytes of its own edit. The whole file is only in ana's quarantine.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: only a file's last author resends it. Ana quarantines it as a colleague's content, and `hasChanges` (device/restores/again.go) fails for ben, who never had her block.
- **Fix:** Ben still sends his own save, and borrows the blocks that he never had. Members already lend lost blocks by hash, and now do so from what a restore has put in their quarantine too. He asks for one block of each such file, for up to 10 s without an answer, and his upload fetches the rest. Nobody publishes another's work.
- **Weighed:** Ana uploading her blocks unasked spends quota on what may never be named, and loses when both connect at once.
- **Cost:** A recipe for each rescued item of 4 MiB or more. A device with such an edit waits 10 s once in its snapshot if no member has the blocks.
- **If no holder connects in that time,** the edit goes to quarantine, and its op is kept in a row of the index (`losthistory/late.go`). The device asks for one absent block, at most 2 minutes apart and for 90 days, and then commits the op past its queue, as `vouch restore` does.
  We had thought that this needed a store of saves which purges, wipes and rebuilds all know. Quarantine is that store: the op's own blocks are lent from the item, and the op goes if the item does, or its author saves the file again. A colleague's save meanwhile makes it a conflict copy.
  It costs one search of the members each 2 minutes for each such file. A lost index forgets the op, and `vouch quarantine restore` still completes the item.
- **Tried, and undone:** ana sent the edited content in place of her own save. The script passed, whoever connected first. A tester (a model) then had ben's laptop scramble the file and be revoked, and ana published its damage under her own name. That is worse (`TestNoDeviceSendsAColleaguesEditOfItsSaveAgain`).
- **Not tried:** ana keeps her save's hashes, and sends just that save where its changed blocks survive. A queued op would then differ from its entry's content, which recovery and lost races do not allow for.
- **Tests:** `TestAnEditOnDemandIsSentAgainHoweverLateItsBaseReturns`, `issues/resending-after-a-restore`.
