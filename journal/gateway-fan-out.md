# How updates reach devices

## The problem

A gateway follows each shard once and must give each of tens of thousands of devices every revision
of its folders, in order, while devices stall, return after months, or arrive in thousands from a
gateway that has just died. No queue may grow without bound, and no device may be left behind silently.

## Catch-up: the device asks for each page

| Option | Why not, or why |
|---|---|
| The gateway keeps a cursor for each subscriber and pushes pages as the socket drains | The socket says nothing of a device whose disk is slow. Either its reader blocks, and with it the replies and pings on the same connection, or it drops pages that the gateway goes on sending |
| Credits | A second kind of message and a counter at both ends, which must survive reconnecting |
| **A subscription is live or over** | Chosen. A page marked `more` ends it, and the device subscribes again |

The one rule turned out to cover every case in which the gateway cannot send an update just now: a
slow device, permissions being read again, a rolled-back shard. Each ends the subscription, and none
needs state to resume. (A lapsed lease did too, until that proved costly: see network-speed.md.) The link asks for the next page before it applies this
one, so the round trip is hidden.

Every update names the cursor that it continues. The link skips what it has seen and asks again after
a gap, so the gateway keeps no cursor for a live subscriber, and all of them share one encoded frame.

## A new follow costs one request for each shard

After an election a gateway may have missed commits in any folder. Reading each folder's log would be
thousands of requests at the worst moment. Instead it asks for all the heads in batches of 1,000, and
reads only the folders that moved. A folder's first subscriber takes the same path.

## A gateway selects its folders

At first every gateway was sent every commit, which costs the cluster the square of its size. Of 30 gateways, about 7 have a
subscriber for a commit of the peak workload.

| Option | Verdict |
|---|---|
| Register interest as part of the request for a folder's head | It may travel on another connection than the events, and then a folder goes stale in silence |
| Interest only grows, until the next election | Safe and simple, but it decays to everything as devices come and go |
| **A call on the follow's own connection, before the head is read** | Chosen. Every commit is then either reported or behind that head. It names its follow, so a late one cannot change the next, and it has no timeout, so none overtakes another |

A commit used to count as a sign of life from its shard. So that a busy shard with late heartbeats is not taken for a dead one, a
gateway that has been told nothing for 400 ms gets an empty event when others get commits.

## Small content goes from gateway to gateway

| Option | Cost |
|---|---|
| Through the shard's leader, outside the log | 8,000 commits/s of 50 KB is 400 MB/s into the metadata servers, and that again for each gateway |
| Each gateway reads it from the block servers on seeing the revision | A round trip on the critical path, with the folder's later updates waiting; and a patch is not stored |
| The device fetches it | One more round trip to the device, 20 ms |
| **The receiving gateway relays it to those with subscribers** | Chosen. It travels during the two fsyncs that the commit waits for anyway |

The relay is allowed to lose: a device fetches whatever did not ride. These costs were reasoned, not
measured. A rider is taken from the cache once. Looking up each of a file's hashes instead would have
sent every earlier patch of a large file along with each new edit.

## Staleness: ask the other gateways first

A gateway that hears nothing from a shard cannot tell an election from its own broken cable. Sending
devices away at once would turn each election into 120,000 handshakes, about 57 core-seconds. So after
1.2 s it asks the other gateways, and sheds only if one of them hears that shard, or it hears from nobody at all.
A device leaves only after another gateway has accepted it.

A commit has no short timeout. The first plan had 2 s, to meet the 3 s failover; but then a slow disk
anywhere makes every commit time out and be sent again for ever. Moving is driven by silence instead,
and requests for a shard that stays silent are refused so that they cannot fill the slots.

## Permissions

The lease is renewed only after the changed devices' cached access has been marked out of date, so it
never covers a stale answer, however slowly the new ones load. The mark is a counter in the gateway. It
was first the control group's version, which would have gone wrong after a restore from backup.

## Trusting a block without reading it again

"Already have it" needs a re-read, but re-reading a gigabyte that was uploaded a second ago would put
it on the critical path. A put leaves a receipt for that device, good for one commit. A receipted block is
still looked up on two servers and stamped, because a disk may have been wiped in between. Receipts are
for one device because another's claim to the same hash is exactly the case that must re-read.

## Filling a restarted gateway

Devices stay where they are, so after a rolling restart the last gateway would stay empty. Each gateway
compares device counts with the others every 2 s and names an emptier one to a few of its devices. Letting
them pick at random would have taken as many handshakes as there are gateways for each useful move. The same
evenness is why an office cannot yet have a gateway of its own: that needs a gateway that is not advertised,
and a device setting that prefers it.
