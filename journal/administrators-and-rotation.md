# Removing administrators, and replacing the signing key

## The problem

Every administrator's directory held the key that signs every certificate, and so did every metadata server's. A name in the audit log was whatever
its holder cared to sign, nobody could be removed, and a removed metadata server could make itself any identity. Giving administrators
only a certificate mends new clusters. For existing ones the key is already out, so it has to be replaceable, among 120,000 devices of which some are always in a drawer.

## The rule: a replaced signature counts for nothing

The usual rotation trusts both authorities for a while, and signs anew whoever shows an old certificate. That hands the new authority to
the one person that it is meant to exclude: they forge an old certificate and renew it. Forging a metadata server's also gets them a Raft peer's rights, and the new key.

What a thief of the signing key lacks is everyone else's private keys. Devices and tokens were already checked by key in the control group, and servers added
lately by key in the map. So administrators and founders are now listed by key too, and an old certificate counts only for a listed key.
It is one pure function, `ServerList.Standing`. Much followed from it:

- The old key is worthless from the first moment of the rotation. The overlap is only for programs that cannot move.
- Being away costs nothing. A listed key can renew after the retirement, since the old signature is not what is believed. No step waits for a dead server.
- An administrator's expired certificate is the same case. It used to renew "at any age" by signing for itself, and still does so, by its key.
- Open connections need not be cut, at the rotation or the retirement. They rest on the key.

## How a holder learns the new authority

| Option | Why not |
|---|---|
| Hand out the new root, wait until all have it, then switch | The wait is for the slowest laptop. Whoever misses it needs a new token by hand |
| A long-lived root above a replaceable intermediate | Released clusters' root is the very key that is out. And someone has to keep the root |
| Keep serving old certificates to old clients for ever | They would go on trusting the leaked key, and nobody would notice |

Chosen: each authority is signed by the one before, and travels behind the leaf. Go's verifier follows that from whichever root a holder has, and a path
longer than two tells the holder to renew. The thief can also sign a successor, but a holder that knows the true one verifies the false one only
through the old root, where the rule above refuses it. The number of an authority is therefore taken from the verified path, never from a name in the certificate.

The release passes no intermediates to the verifier, so it cannot follow. Servers keep their previous certificate for clients that do not offer a second
ALPN name. A name in SNI would have done too, but firewalls act on those.

The price is 474 characters a token and about 350 bytes a side in a handshake for each rotation, for ever, and a second verification in each handshake of a rotated cluster.
Dropping early links would strand the drawer. Twenty rotations in a row worked; Go's limit of 100 signature checks is the bound.

## Where the new key lives

In the control group's state it would have been simplest, with replication for free. But then it is in every snapshot, backup and discarded data disk.
So the leader draws it, a majority store it beside their settings, and only then is its certificate committed. The others fetch it.
Files are named by the key, because two leaders can each draw one.

## Three deadlocks, found on paper

A restarted metadata server waits to hear from all its peers, which makes any refusal among them dangerous.

1. Renewal went to the control group's leader. After a power cut, a server that had missed the retirement could not speak Raft until it renewed, nor renew until there was a leader.
   Now any metadata server renews, from its own list. A stale list does no harm, since a certificate no longer admits anyone by itself.
2. A server that had saved the new authority but not the listed keys would refuse every peer that had yet to move. The list is saved first, and comes with each renewal.
3. If the retirement came before any metadata server had moved, nobody could be dialled, itself included. Each signs for itself without the network.

## A wrong first version: copies of a server's directory

The first version that worked kept every server's key through the rotation. Then the likeliest leak, a spare copy of `meta1`'s settings or the first administrator's
`cluster` directory, was a listed key: it renewed, and fetched the new signing key. The manual could only say "replace the server".
Having the giver dial the address instead of answering a caller looked like a cure, but a Raft peer does not need the key to own the cluster.

So a server can now change its own key, and a rotation does that for each metadata server first. The address is what tells the real one from its copy.
The map lists both keys until the server has saved the new one. A single step would lock the server out if the command died.
It is not done for every server, because a gateway's change makes all its devices reconnect.

## Administrators

They are in the cluster map, so the watch, the saved list and the ending of connections that removed servers already had serve them too. A lease, as devices have,
would close the gap at a cut-off server, but `cluster status` and `cluster recover` are needed exactly when no lease can be had.
The state machine checks the caller again, so two cannot remove each other. "Nobody removes themselves" replaced a count of those left: it also shows that one has a working key.

The cluster signs only keys that it already lists, and chooses the map version in the certificate. Signing first would have given an unaudited identity
until the next change of the map, and keeping a renewed certificate's version would have let a forged one put off its removal for ever.

For what a leaver added, removing it all would take the cluster with the first administrator, and keeping it all silently leaves their copies good. Unused tokens cost
nothing to make again, so they go. For the rest the command stops and asks.

In a released cluster nobody's key is on record, and whoever has the signing key can claim any name. Keys list themselves at first use, and the first rotation keeps only those that its caller names.
Cutting off all but the caller was safer still, but stops the console of everyone who does not read the changelog.

## Measured

All on one 32-core machine with a load average over 100, so times are upper bounds.

| Trial | Result |
|---|---|
| 4,000 devices, 150 saves a second, rotate and retire, twice | All moved in 5.9 and 3.5 s, with no reconnection. In the second, the slowest of 7,481 saves took 435 ms and the checker found nothing |
| 20 rotations and 20 retirements, each with the command and one to six servers killed at a random moment | No save lost or failed. The slowest took 2.6 s |
| 20,000 tokens, signed by the leader and by the release's command | 5.5 s each |
| Removing an administrator with 20,000 unused tokens, among 40,000 devices | 0.56 s |

The first of those fleets ended in an error: the simulator's own administrator had not heard of the rotation, and its first connection afterwards was refused.
Long commands now follow the map. The fleet ran before metadata servers changed their keys. Each device's renewal is a command in the control group, 16 at a time from a gateway; 120,000 have not been tried.

## What remains

Whoever has not heard of the rotation can be deceived by the old key, and nothing that reaches them later can be told from the thief's version.
Before the rotation, the thief is an administrator, and may leave a server or a device behind. The command prints who crosses over, and a person has to read it.
