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
