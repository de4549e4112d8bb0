# Access outlasted a command that seemed to end it

**Found by** two models, testing access and the manual's contracts.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A node that enrolled again with another group's token kept its old folders, and outlasted `token revoke --nodes` | A known key was let in whatever its token | It is a node of each token that it has shown. Another group's token is refused | `TestANodeIsOfEachTokenThatItShowedAndOfOneGroup` |
| A SCIM request got 409, yet enabled a leaver or added a member | Everything about access went before the name | Access is taken away first, and given last | `TestARefusedSCIMRequestLetsNobodyInAndMembershipIsAnswered` |
| `members eq` panicked, and `members.value eq` denied a member, so a provider would remove nobody | The library evaluates only `members[value eq]` | Both are rewritten to that | The same |
| `member remove` and `user show` were silent about a folder that the person's laptop had by itself | Only groups were looked at | Devices' own grants come with their user's, and every route is named | `TestRemovingAPersonNamesTheDeviceThatKeepsTheFolder` |
| Given two tokens, `token revoke -` revoked one and exited 0 | What followed a token was dropped | Two are refused | `TestATokenSurvivesLineWrappingButNotTruncation` |
| A disabled person read the console by closing the sending side of each request | That cancelled the question, which passed for an outage | The question outlasts the request | `access/disabled-person-still-reads-the-console` |

**Rejected.** Making it the later token's alone, which lets it escape the first one's `--nodes`. Moving a node to the other group. Its disk has the first group's files and unsent work, and a restore would put it back.

**Cost.** A node's further tokens are a rule of control format 5.

**A gap in the fix,** which a model attacking it found: a backup from before a node's second token let it back in after that token's `--nodes`. Its key now gets a revocation of its own.
