# Ten ways in that are no holes, or have no fix

These were judged by reading, twice. Three are holes that stay open, and each has a marked test beneath the programs, since it needs a stolen key.

| Case | Verdict |
|---|---|
| One gateway lies about the list of servers | Closed: [the list is signed](bugs/064-removed-at-a-cut-off-server.md), and a device that has had a signed one takes no other |
| A neighbour honours a request from before a member's removal | No hole: `neighbours.Server.get` checks the lease again after its pacing, as the pieces leave. `TestOnlyACurrentMemberIsGivenABlock` covers a request that comes later |
| A cluster from the release that gave every administrator the signing key admits its holders | No fix but `authority rotate`: nothing recorded who they were, so a rotation unasked would shut out the honest ones. Marked: `TestAClusterWithNoListOfAdministratorsAdmitsNoStranger` |
| A removed gateway's key deceives a device that has not connected since | Only a fresh proof from the control group in each hello would end it. The last release's gateways give none, so during an upgrade a thief could pose as one. It was not built. Marked: `TestADeviceThatMissedARemovalDoesNotTrustThatGateway` |
| After a restore, a replaced authority's key and a device can remove that device's colleagues | [A forged list and an honest old one are alike](bugs/rotation-voids-the-kept-restrictions.md). Refusing both lets removed members back in. Taking both grants nothing, and is audited. Marked: `TestAReplacedAuthoritysKeyRemovesNobodyAfterARestore` |
| Such a device's list shortens no grant, and revokes no farm token | No hole by itself: a restore repeats both from [the log of decisions](decisions.md) before any gateway runs, and devices' lists only stand in for a copy of that which is lost. Heeding more would give a forger more |
| With no SCIM, a deleted person signs in again, or a revoked device's person does | The provider still vouches for them. The first gets a user with no folders. `user disable` ends the second |
| The web front has an administrator's rights, and any administrator can get the signing key by adding a metadata server | There is one kind of administrator, and that step is audited. A narrower role is a feature |
| Ransomware that runs as the user lifts the brake | It can do all that the user can. `device freeze` is the stop that a user cannot lift |
| Hostile code or a stolen key saves anything, and disks are not encrypted | No server can tell such a save from its owner's. Encryption at rest is a feature |
