# One protocol on every link, and who is trusted

## The problem

Five kinds of link exist: device to gateway, gateway to shard, gateway to block server, replica to
replica, and administrator to any server. Each needs mutual TLS, size limits, keepalives, back-pressure
and a check of the caller's role. The starting design used framed protobuf for small messages and
HTTP/1.1 for large blocks, which means writing all of that twice.

## Options

Figures are from throw-away programs written before the product, on ten cores over loopback.

| Option | For a pushed message | For each idle connection | 4 MiB gets, per server core |
|---|---|---|---|
| gRPC | 37 µs | 54 KiB | 835 MB/s |
| drpc | 18 µs | 40 KiB | not measured |
| Framed protobuf over TLS | 16 µs | 25 KiB | not measured |
| HTTP/1.1 | cannot push | | 1,167 MB/s |

The goal of 40 KiB for each idle device rules out both libraries. That left framing alone, or framing
plus HTTP. HTTP/1.1 is cheap because a body is a run of TLS records with nothing in between, and a
frame is the same thing. So blocks travel as frames too, on connections of their own, where they cannot
hold up a small save. A server has one port, and a call states the roles that may make it where it is
defined. No handler can forget that check. The two were not raced against each other.

## Keepalives count ticks, not time

A connection ends after three ticks in which nothing arrived. With a deadline instead, a process that
was itself paused would wake up and blame every peer. A ping queued behind a 4 MiB frame on a slow
uplink looks like silence to its sender, so the reader of a long frame sends pongs unasked.

## Enrolment is mutual TLS too

The usual token is a short secret, sent over a connection with no client certificate. Then every gateway
has to complete handshakes with strangers, and one mistake in a role check is open to the whole network.
A Vouch token is instead a key and a certificate with the role `enrolling`, valid for a week. The TLS
layer can then demand a certificate from everyone. The control group makes the token one-time by
remembering its public key. The price is a token of about 900 characters; it may be wrapped by mail.

## A device's clock is not evidence

A real edit has to sync with the clock wrong, but TLS rejects a server whose certificate looks expired
or not yet valid. Turning the date check off would let a stolen, expired server key work for ever. So
certificates are valid from 1970, and a device judges a server's expiry as of its own last renewal,
which the cluster dated and which happens monthly. Certificates last three years, so a server whose
clock is a year ahead still accepts its peers. Revocation never relies on expiry.

## Finer cases

[The manual](../docs/protocol.md) gives the rules. These are the cases that they came to at `5bf5791d`.

A handshake has 10 seconds. A server's key exchanges take turns at a quarter of its processors, so a crowd's arrival does not hold up open connections.
Both ends refuse a server or an administrator that the cluster map shows to be removed, and end its open connections.
Its certificate names a version of the map that lists it, so an old map never shuts out a newcomer.
Servers learn the map from the control group, and devices learn the gateways from each welcome, in a list that the authority has signed. A device takes an unsigned list only until it has had a signed one. Both keep what they learnt in
`servers.json`, so a refusal needs no other server to be up.

The map also lists the [authorities](../docs/administrators.md#rotating-the-authority). Each is signed by the one before, and a holder sends them behind its
own certificate, so a peer that knows only an earlier one can check it, and learns that it should renew. A replaced authority's certificate counts only for a
listed key, and once that authority is retired, only for the call that renews it. Any metadata server renews a server's or an administrator's, with no majority.
Until the retirement, a client that does not offer `vouch-rotation` beside the protocol is shown the server's previous certificate.

A gateway warms 60 connections a second, the busiest first. The padding goes in three growing rounds. One that is late ends the try and slows the gateway's pace, and a connection gets three tries, 10 s apart. A [site](../docs/sites.md)'s connections go one at a time, and rest 10 s after a late one.

| Step | Rule |
|---|---|
| Asking | The device asks about 256 blocks at a time. The first question lists the rest too, since a quota admits all or none |
| Reading again | Servers read and hash a block that they already have before a save relies on it. A gateway has 512 MiB read at once, in runs of 16 MiB, and folders take turns. After 10 s it answers Overloaded, and the retry goes on from there. A commit names the unread blocks as missing instead |
| Keeping | While a folder uploads, the device has the `grace` of its uncommitted blocks started again: every 50 ms for each block, between 2 s and 10 minutes. After a loss it does so four times as often, and after two `vouch status` says so |
| Committing | The commit says which ops were uploaded. Their blocks are only looked up and stamped, on any gateway. If some are lost, only those are sent again |
| Beside collection | A commit that a collection overtakes is stamped again, and the gateway itself stores again any inline block that was taken |

A [lock](../docs/locks.md) is taken and released by a call of its own, which the folder's shard replicates. It is not in the folder's log.
Each change has a version, and reaches subscribers as an update without revisions, which an older device ignores. A subscription to a folder
that ever had a lock begins with the current version. A device that finds a gap reads the whole list.
A request for a lock names the version that its device knew, and does nothing if that device has released one since. So a late duplicate brings no lock back.

## What a greeting checks, as built

Each grant in a welcome carries the number of the cluster's last [restore](../docs/backup.md), and each commit the number that its ops allow for.
A gateway refuses a commit with another, so nothing leaves a device before it knows what the servers lost.
A commit also names the device's cursor. A shard whose log lacks that refuses it too, which covers a rollback.
A welcome also carries the signed restrictions that the device is to keep. If a hello names any others than the servers have for it, the gateway takes them back before it answers.
When a person's or a group's grants change, a gateway withholds only the folders that may be lost, and welcomes their devices again within 3 s.

Each run of a client draws an id for its hello, and a gateway asks all the others whether that device is connected under another. If such a connection answers within 1 s
the newcomer is refused, and otherwise that connection is closed.
