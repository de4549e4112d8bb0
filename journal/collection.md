# Collecting blocks without clocks

**Problem.** A block may be deleted only if no retained revision names it, and no commit ever will on the
strength of a copy that is about to go. The shard knows the first; the second is a race between a collector
and an uploader that has been told "already have it". Either can be paused for any length of time.

| Option | Flaw |
|---|---|
| A grace period alone | A pause longer than the grace period loses a saved file |
| Reference counts on the block servers | A second round of writes for each commit, and an old disk brings back a wrong count |
| Uploaders hold leases in the shard | A Raft entry for each upload, and leases need clocks |
| Epochs and stamps | A commit in flight during a collection has to confirm again |

**Chosen: epochs and stamps.** Storing or confirming a block stamps the copy durably with the shard's epoch,
and the commit carries that epoch. A collector raises the floor through Raft, then reads what is
unreferenced, then sends deletes that carry its own floor. A server deletes a copy only if its stamp is below
that floor, under the same lock that raises stamps. The argument is at the top of `internal/collect/collect.go`.

The epoch and the floor are one number. Keeping the floor an epoch behind would spare commits in flight, but
the collector instead asks first and raises the floor only when it has found garbage, at most once for a
shard in a round. A cluster without garbage never sees a raise.

The grace period (one hour) is a courtesy, judged by each block server on its own clock. A wrong clock costs
an uploader a resend, or keeps garbage longer.

## Repair carries the source's stamp, not a fresh epoch

The starting design had repair read the epoch from the shard before dropping a source. We carry the source's
own stamp with every question instead: "do you have it?" also means "then raise your stamp to mine". A source
is dropped only if its stamp is still the one that it sent. Three reasons:

- Repair needs no metadata server, so it goes on while a shard is down.
- Moving garbage does not make it young again.
- It closes a hole that a fresh epoch at drop time does not. A commit confirms two copies, so the third can
  keep an old stamp and fall to a late delete, with nobody noticing. Here each new stamp is announced, and
  within about a second the third copy has been either stamped or remade.

## Finding garbage at the cost of what changed

| Source of garbage | Who knows | How it is found |
|---|---|---|
| The last revision expired | The shard | A queue of released blocks, trimmed once every home has been told |
| The commit never came | Only the block server | The server's feed of new blocks, read once, a grace period late |
| Anything else | Nobody | A patrol of 32,768 index entries a round, which covers 100 million in eleven days |

We first built only the top two rows, believing them complete. The simulation showed garbage staying for good
on a disk that had been rolled back: the block had been examined while it was in use, and released while the
disk was away. The patrol has a fixed cost and needs no theory of which leaks exist.

While a block server is down, a shard's queue waits at the first page that names it. Garbage is then a few
days late at worst, against 90 days of retention. `vouch admin gc` does not depend on the queue.

A delete leaves no record in the packs. Tombstones would have to be carried through every rewrite for as long
as an older pack holds the block. Without them a rebuilt index brings garbage back, which is safe, and a
rebuild puts every block on the feed.

## The simulation

`internal/collect/simulation` runs the real stores on disks that lose power, the real repair and collector,
and the real shard state machine. Gateways and the network are models. One actor runs at a time, and a seed
decides every delay, so a seed replays exactly. A request is an actor of its own, and can arrive after its
sender has died. Each run has six editors reusing a few contents, two collectors looping with no grace period,
each server's own collection, power cuts, index rebuilds, maps that keep changing, and one empty or old disk.
Every third seed adds fifty racers on one parent.

The first checker asked only that each retained block had two good copies. With 40 seeds it missed four of
ten removed defences, because harm needs a late delete to land in a narrow window. It now leaves out any copy
that *some delete ever sent* would take if it arrived again, and holds a block to three such copies once it
has had them. That, longer pauses just before a hand-over, and losing the disk after the cluster has settled,
exposed the other four. `TestRemovingADefenceBreaksAPromise` builds each variant from the real source.

| Removed | Noticed within |
|---|---|
| The stamp check on delete; the second look after raising the floor; a late delete's own floor | 4 seeds each |
| The commit's epoch; stamps across a restart; the fsync; stamps carried by repair | 4 seeds each |
| Keeping a copy that was stamped during its hand-over | 12 seeds |
| One map for a hand-over; noticing an old or empty disk | 16 seeds each |

Besides the leak above, it found one bug, in 1 of 600 seeds. Repair settled a batch under the newest map but
scheduled sweeps by comparing the maps that it saw between batches. If the map changed and changed back
within a batch, a stray copy was judged to be at home and never looked at again.

With both fixed, seeds 0 to 2,999 pass (`go test ./internal/collect/simulation -run NeverTakes -seeds 3000`). The simulation does
not cover the block client's own hedging and batching, rot, or Raft; other tests do.

## A megabyte that collection did not give back

`TestCollectionGivesDiskSpaceBack` failed once on a loaded machine, with 1,057,702 bytes too many after four minutes of
collecting. The test's large file ends in a block of 1 MiB, so the first guess was a fourth copy that was never handed over.
It was the padding: a slow machine spaces the test's small saves more than 20 ms apart, so a server pads its open pack, and
a server that holds none of the test's garbage has no reason to rewrite it. With 40 ms put between the saves, 6 of 30 runs failed
with the same excess, and none of 25 once `admin gc` ended a padded pack.

Truncating the open file would have saved a pack, but the fsync after it could swallow an error that a group of records
still has to hear. Routine collection leaves the padding, which is there to be used.

## Side by side

`fsck` asked every server about every block, a page at a time, and `gc` visited servers in turn. So neither got faster with more servers, and `fsck` got slower.

| Option | Verdict |
|---|---|
| Each block server checks its own copies | Not built. Only the shard's list shows a block of which no copy is left, and counting copies needs all three answers in one place |
| **The command asks a block's three homes, and the others only if those are not well** | Chosen. On 4 servers and on 40 a block costs 128 and 132 bytes of questions, where it cost 170 and 1,700 |

Their processor time for 20,000 blocks was 0.7 and 1.6 s. That includes what 40 servers use at rest, which was not taken out.
With that taken out, for each of 100,000 blocks, in three runs at a load of about 400:

| Block servers | `fsck` | `gc`, with nothing to delete |
|---|---|---|
| 4 | 129 bytes; 62, 51 and 54 µs | 0.3 bytes; 79 µs, and then 1.9 and 1.8 |
| 40 | 128 bytes; 29, 28 and 31 µs | 1.1 to 2 bytes; 38 µs, and then 3.2 and 2.6 |

Bytes are those that the servers receive. The 40 shared one machine, so neither command could get faster there: `fsck` took about 3 s on both.

A round of `fsck` now has enough blocks to fill every server's eight calls, and four shards go at once. `gc` lists up to 64 servers at once, and rewrites packs on a third of them, by zone.
A bad stray copy of a healthy block is no longer counted. Its own server's scrub finds it.

**A trap.** `condemn` asked which blocks were unreferenced and then looked up the round's floor. Alone that is safe. Side by side, another may raise the floor
in between, and the answer is then older than the floor that it is deleted under. It now takes the floor first.

The bookmark moves only while all is well, so a run that goes on reports no fault that it has not seen itself.
