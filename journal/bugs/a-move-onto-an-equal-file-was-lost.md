# A move onto an equal file left it in neither folder

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** two folders had the same file. One device moved the first over the second, while a colleague deleted the second as a duplicate. Both went.
- **Cause:** a save of equal bytes makes no op, so the copy counted as arrived.
- **Fix:** as the original is deleted, such a copy is sent as a save, and the deletion waits for that. It brings back a file that was deleted, and is a conflict copy of one that was edited.
- **Wrong first try:** making it a new file, as within one folder. That cut its history, undid a colleague's move, and made a conflict copy of their edit.
- **Cost:** one op for each such file, and no upload.
- **That left three routes:** the servers took the save for a touch, which a later deletion beats. `rsync` skips an equal file and removes its source unread. A second `cp` met the record of the first, which had arrived.
- **Their fix:** a write of a move's copy says so, and gets a new content id even over equal bytes, as a merge does. A copy that is made again renews its record. The equal file at `rsync`'s destination counts as the copy.
- **Weighed:** sending the save with no parent, which merges with no new rule on the servers. The mover's own queued deletion of the copy would then be dropped too. Counting it as a move needs `saved_after`, which half of a replacement lacks.
- **Not a move:** `cp -n` or `cp -u`, which neither reads nor writes, and then `rm`. Nothing tells that from two people who each delete one duplicate. History keeps the file.
- **A tester (a model) then lost files by three more:** `shutil.move` and `tar | tar`, which delete before the copy has ended; a symbolic link; and [other spellings of rsync's destination](rsync-to-a-plain-disk-undid-a-deletion.md).
- **Their fix:** whichever of the save and the deletion comes second has the copy sent. Until its draft ends, the equal file on the servers does not pass for it. Links count as files do.
- **That left steps which nothing ties:** `cp -a` of a directory with only links, `rsync -c` and a separate `rm`, and a copy that comes after the deletion has left.
- **Their fix is one rule** (`moving/equals.go`): a namesake with the same bytes in another folder is the deleted file's copy, if within an hour programs here have read both, or have read the one and written the other again. So `cmp a b && rm a` is safe too.
- **Cost:** whoever reads two folders, as a search does, and then deletes a file that has a namesake with its bytes, makes a revision of that too. It undoes a colleague's unseen deletion of it.
- **Left:** what was read [outlasts the client](a-restart-forgets-reads-and-searches.md), and a shutdown. In a detour the deletion has left, so the file is only in history until the copy arrives.
- **Tests:** `moving_equal_test.go`, `issues/moves-onto-equal-files`, `issues/loose-moves-onto-equal-files`.

## Across a restart of the machine

The reads are in shared memory. A clean stop now copies them to the state directory, if any is under an hour old, and the next start takes them back. That ends the case for a shutdown, at the price of up to 4.5 MiB written at a stop.

A power cut still forgets them, and `TestAMoveOntoAnEqualFileCountsThoughThePowerFailsBeforeItsDeletion` is marked for that.

| Weighed for a power cut | Why not |
|---|---|
| Keep the reads on the disk, with no fsync | Every open would write to the disk with the core locked, and the last half minute would still be lost |
| Store a tie as soon as both namesakes have been read | A search through two similar folders would write to the index for each file |
| For an hour after a power cut, take any namesake with the same bytes for a copy | Nothing finds small files by content, so each deletion would walk the other folders |
