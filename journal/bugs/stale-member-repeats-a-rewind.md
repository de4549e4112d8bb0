# A member who had missed what followed a rewind sent it over later work

- **Found by:** A model testing the operator's tools, and one reading [the relay of rewinds](030-restore-undoes-rewinds-and-moves.md) for the mistake that its relay of moves had.
- **How it showed:** A laptop was closed after an administrator's rewind, and the cluster was later restored. If a second rewind had undone the first, the first came back for everyone. If two people had edited the file, the last edit became a conflict copy, or the rewound content did.
- **Cause:** Nothing opposed or followed the stale relay. Members who knew the second rewind saw nothing lacking, and only the first edit counted as built on the rewind.
- **Fix:** A member relays no content over a later write. A rewind that undid another is relayed even over equal bytes, and follows the first. An edit follows the relay of any rewind that its device had seen.
- **Rejected:** Relaying every rewind over equal bytes. After harm and its undoing, both since the backup, each member would queue an op for every file.
- **Left:** A rewind's move, or a file that it brought back, can return though that was undone since. Nothing can oppose it but a deletion of what is deleted, or a move to where the file is. `TestAMemberWhoMissedADeletionDoesNotRepeatTheRewindBeforeIt` is marked to fail.
- **Tests:** `TestAMemberWhoMissedASecondRewindDoesNotRepeatTheFirst`, `TestEditsOfARewoundFileFollowTheRewindThatAMemberSendsAgain`.
