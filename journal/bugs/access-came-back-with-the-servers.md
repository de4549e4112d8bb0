# Revoked devices, tokens and members were back once the servers had gone back

**Found by** models testing access, the operator's tools, and what the journal admitted.

| How it showed | Cause | Fix |
|---|---|---|
| A farm node that enrolled after the backup, and was revoked, enrolled again after the restore | The revocation of an unknown device was passed over | It is stored, and refuses that key |
| A revoked or spent token enrolled after a recovery | Only a restore cancelled unused tokens, and the end of one was no decision | A recovery or a rollback cancels them too. The end of a token is logged, so that a copy of the log shows the rollback |
| After a rollback a removed member read, with no alarm, beside a running `decisions keep` | Copies of the log were only ever extended | Whoever finds a copy ahead of the log hands back its restrictions, as a device does, which raises the alarm. `cluster status` looks too |
| An old trial backup silenced the alarm about decisions that had not reached the real ones | Any directory counted | Only that of the newest backup does |

A tester then rolled back the settings directories too, which brought back a removed administrator, so that is now a decision. And our first version handed back only after a change,
which the lost decision then undid. It now looks first.

`cluster recover` also repeats the restrictions before it lets the shards go on.

**Rejected.** A count for each directory of backups: one directory has different paths on different machines, and each unused path would be an alarm for good.
Repeating orders on files unasked: they destroy, and may be the very mistake that the rollback was for.

**Cost.** Control format 5. Tokens that were waiting at a recovery or a rollback have to be made again.

**Tests.** `TestANodeThatTheBackupNeverKnewStaysRevoked`, `TestARevokedInvitationShowsARollbackAndEndsAgain`, `TestAGroupThatGoesBackPastARemovalEndsThoseTokensAgain`,
`TestTheFirstChangeAfterARollbackStandsAndARemovedAdministratorDoesNot`, `TestStatusHandsBackWhatARollbackForgotThoughNoDeviceConnects` and `TestDecisionsCountAsKeptOnlyBesideTheNewestBackup`.
