# A member who had missed what followed a rewind sent it over later work

- **Found by:** A model testing the operator's tools, and one reading [the relay of rewinds](030-restore-undoes-rewinds-and-moves.md) for the mistake that its relay of moves had.
- **How it showed:** A laptop was closed after an administrator's rewind, and the cluster was later restored. If a second rewind had undone the first, the first came back for everyone. If two people had edited the file, the last edit became a conflict copy, or the rewound content did.
- **Cause:** Nothing opposed or followed the stale relay. Members who knew the second rewind saw nothing lacking, and only the first edit counted as built on the rewind.
- **What failed:** Relaying no content over a later write, and a rewind that undid another even over equal bytes. A model testing that put an edit between the rewinds, or made three. The stale relay then passed for the later write, and won with no conflict copy, in up to 27 of 27 patterns.
- **Fix:** No member relays anything. Each knows only a prefix of the lost log, and the servers cannot rank the prefixes, so every rule left some order in which the shortest won.
- **Cost:** A restore undoes a rewind again, until the administrator repeats it.
- **Tests:** `TestAMemberWhoMissedASecondRewindDoesNotRepeatTheFirst`, `TestAMemberWhoMissedADeletionDoesNotRepeatTheRewindBeforeIt`, `TestEditsOfARewoundFileOutlastARestoreWhoeverComesFirst`.
