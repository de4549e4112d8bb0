# A removed administrator kept keys and tokens

**Found by** two models, testing access and the operator's tools.

**How it showed.** With only her old directory, she enrolled a machine as any user, even after a rotation. Her SCIM token put her in the console's administrators. After a restore her farm token worked.

**Cause.** Nobody had listed the secrets. Here they are.

| Secret | Who has it | What ends it |
|---|---|---|
| The authority | Metadata servers, and whoever adds one | A rotation, which the removal asks for |
| A server's or an administrator's key | Whoever added it | The removal is refused until those are removed, or said to be in good hands |
| An unused token | Its maker | The removal, a restore, and now a recovery or a rollback |
| A farm token | Its maker | The removal, which **was not copied beside the backups** |
| Either, made in the console | The person who had signed in | **Nothing did.** It now names them, and works only while they may use the console |
| The SCIM token | Its maker | **Nothing did.** Its maker is now recorded. For an older token the leader finds them in the audit log, and ends it if they have been removed already |
| The key that seals sign-ins | **Every copy of the decisions, and every backup** | It is now an HMAC, under the authority's key, of what was stored, the restore's number and the count of removals |
| The provider's client secret | Every administrator | Only the provider. It gives no identity, and the removal says to replace it |

**Rejected.** Drawing a new sealing key at each removal: it would still be in backups, and the upgrade would need a command. Deriving it replaces every key that has spread once the leader is upgraded.
Deleting the SCIM token's sum: without one, anyone at the provider becomes a user. A value that no token matches takes its place.

**Cost.** Control format 5. A removal or a rotation fails the sign-ins that are under way. One pass over the audit log at the upgrade, if there is a SCIM token.

**Tests.** `TestNothingThatARemovedAdministratorHeldWorksBeforeOrAfterARestore`, and `meta/control/leavers_test.go`.
