# Losses that no rule can undo

A model went through the losses that the journal admits, by reading.

## No fix is possible

| Loss | Why |
|---|---|
| After every server goes back, later work is missing until its authors connect | [The two histories leave the same disks](limits-of-going-back.md#every-server-is-rolled-back). Colleagues now name an absent author's moves and deletions |
| Only a file's last save is sent again, and no evicted edit whose blocks the servers have lost | Those bytes were only on the lost servers. To keep them, a device would need all that it has saved since any backup, which a budget forbids. A colleague's copy goes to quarantine. [Borrowing](bugs/restore-loses-an-acknowledged-edit-of-a-file-on-demand.md) could send a wholly evicted save too while that colleague is connected, but takes a search of all members for each file, and was not built |
| Work from before a lost index is only quarantined after a restore | The index alone said which ops were this device's, and what each was built on. Without that its files are a member's copies |
| A farm's node that is forgotten after 7 days may have unsent saves | One that stops with some raises an alarm. Of one that was cut off first, the servers know no more than of an idle one |
| A machine that was installed anew sends no earlier work again | It has no record of that work, and any bytes that it has are a member's copy like others. [Sending such a copy](bugs/restore-loses-an-acknowledged-edit-of-a-file-on-demand.md) can publish damage |
| An unsent save dies with its disk, or with a state that is deleted or put back | That was its only copy. If the whole disk goes back, [nothing even tells](limits-of-going-back.md#a-devices-whole-disk-goes-back) |
| `sync` and `sync -f` do not make a save durable | The kernel does not pass them to the mount, so a script with the call and one without look the same |
| An offline move or edit of a file on demand, after its history is dropped | The absent blocks were only on the servers, where an order destroyed them. The changed ones stay in quarantine |
| A farm's node that saved while cut off, or just before its power went, raises no alarm | [The servers hear the same from an idle one](bugs/a-node-left-unsent-saves-in-silence.md) |
| A purge destroys unsent edits of its file | They hold the bytes that it was ordered to destroy |
| A replica that forked under the fourth release or earlier | That release recorded nothing which says that one fork was given up |
| A recovery from settings that are all older than a change of servers or keys | None of its inputs has the change |
| Clocks that were already wrong at the upgrade to shard format 5 | The earlier history has only those clocks' dates |
