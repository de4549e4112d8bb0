# A restore parted a move from its copy

**Found by** a tester (a model), on the real programs.

| How it showed | Cause | Fix |
|---|---|---|
| The backup lacked the copy's folder, or the device's grant. The deletion was sent again, and the file was in no folder | With no folder to look in, the deletion was like any other | The copy counts as lost, so the original stays |
| So it was for an evicted copy, if the device was upgraded meanwhile | The sixth release's records were read before their upgrade | They are upgraded first |
| The original came back if its edited or emptied copy was sent again first, or any copy that the sixth release had made | Only the original's bytes showed that the copy was there | The record also has the sum of the copy's last acknowledged save |

**Cost.** If a device has left the copy's folder since the move, a restore brings the original back, and says so.

**That left** the file in both folders once the grant was given again, which the sixth release did not. Having the deletion wait for the grant ended that,
but the original then counted as still to come, and `vouch wait` never returned. Now the original comes back, and the record keeps its revision.
When the copy is acknowledged after all, that revision is deleted as a colleague would, so any edit or move since wins.
That deletion is queued in the acknowledgment's own transaction. It was queued by the next round of upkeep, and a crash between the two left the file in both.
The gap did not show in 30 runs of its test, which fails once that round is put off by a millisecond.

**Wrong at first.** Only the file's own revision was compared. A tester renamed its directory, which was then deleted under the new name. The places above it count too.

**Tests.** `moving_restored_test.go`, and the script `late-end-of-a-move-deletes-a-directory-that-a-colleague-renamed`.
