# The restart gate

**Problem.** A server may return with an empty or an old disk, and must never cost a committed entry. Raft
assumes that a replica remembers its votes and its log. With etcd's library alone, a follower that forgot
panics on its old leader's next heartbeat. If that leader has died, it helps elect a replica that never had
the entry. An old disk looks like a good one, and a boot counter kept elsewhere misses a rollback within one boot.

| Option | Flaw |
|---|---|
| Rejoin under a new id: add a learner, swap voters | Needs to know that the disk is old, or pays a snapshot on every restart. Cannot work after all three restart |
| Wait for a leader, catch up, and only then vote | After a power cut everywhere there is no leader, and nobody may elect one |
| Ask the peers for a floor; intercept heartbeats that prove loss; transfer leadership | A rolled-back log can be long enough and *wrong*, holding entries that were later overwritten. A heartbeat then commits them, and no check fires |
| Ask the peers for a floor, and **start a new term** | One election for each restart. **Chosen** |

## The protocol

Every start is suspect. A replica stays out of Raft until every other voter has reported its term, its last log
position and its membership. A peer reports only what is durable, and reports while gated itself. Then:

1. It enters the term after the highest reported. All that it ever promised belongs to earlier terms. Its first
   reply deposes the leader, which campaigns at once and so forgets what it believed this replica had.
2. The most advanced log reported is its floor. Until its own log gets there, it neither campaigns nor votes for
   a log below the floor. To an election it therefore looks as if it had lost nothing.

An empty disk is only the oldest disk, so a wiped founder starts from the same state as a first boot, and a first
boot needs no protocol of its own. Nothing about the gate is stored, since the next start asks again.

What the two rules lean on:

- **A candidate asks for votes only once its term is durable.** The library sends the request first. A candidate
  could then report a lower term than one in which it holds a vote.
- **A later finding may lower the floor.** Any complete set of reports made since the start is sound, and the
  entry at the first floor may have been overwritten since.
- **An old run's messages never follow a new run's.** A host closes a peer's connection when a newer one speaks.
- **Membership may be stale too.** The replica adopts the newest committed membership in any report, and also
  asks everyone in a proposed one. No command is proposed while a change is pending, so whoever holds an entry
  committed under a new membership knows that membership. A removed replica keeps a pointer to its successors.
- **A wiped disk says so** until it has caught up, by a marker in the settings directory. A majority of such
  disks stops the group, which would otherwise restart empty, or short, without a word.

## What it costs

A restart costs each group one election, with no timeout in it. Commands already in the log wait it out; others are refused and retried.

A replica that restarts while another is down cannot tell whether the other holds something that it forgot, so
the group stops, although a majority is up. Plain Raft would go on, and would usually be right. The way out is to
start the missing server, even with an empty disk, or `vouch admin cluster recover`. A server left out of such a
recovery may hold commits that the group has since replaced. It notices from the leader's first entries, and rebuilds.

That makes recovery dangerous, so it is narrow. At first it went on with whoever answered within a second. Two wiped
servers and a slow survivor could then have elected an empty log, and the survivor would have erased the last copy.
Now the command names the servers that answered it, the gate waits for all of those, and one must have its disk.

## The simulation

`go test ./internal/meta/replica/consensus -run EveryHistory -seeds 100000` runs the real decision code on three
or five simulated servers. Each history is 30 s of crashes, pauses, one-way cuts, stalled disks, lost, repeated and
reordered messages, moves, wipes and rollbacks to any earlier instant, with one server damaged at a time. It checks
that no applied entry changes, no term has two leaders and no read is stale, and then that the group reaches its
placement unaided. The library's election timer cannot be seeded, so followers never tick it and use our own.

100,000 histories passed, with 31 million commits, 1.4 million elections, 440,000 lost disks, 680,000 changes of
membership and 580,000 snapshots between them. The tests run 120 by default.

With positions blanked in the reports, a committed entry is lost within five seeds. With terms blanked, the
library panics within two. It found no safety fault in the gate, and five ways to stay stopped:

| Seen in | Fault |
|---|---|
| The first 800 seeds | A snapshot offered twice left the replica installing for ever |
| The same | A new replica that was removed again before its snapshot never asked why it had no leader |
| The same | A lowered floor was not compared with the log until some other event came |
| 1 of 24,000 | A removed replica kept its data, because an overwritten change in its log still named it |
| 1 of 40,000 | Going from three voters to two was committed by the leader and the *leaver*. The leaver erased itself, the leader lost its disk, and the entry was on no voter. The leaver's acknowledgment no longer counts |

**Wrong guesses.** We first made learners wait for every voter too. On real processes, a server added while
another was dead then never became ready. A majority that knows of no change proves a learner to be one. We also
first sent snapshots only from caught-up replicas, so a survivor with two wiped peers could never commit the entry
that would have made it caught up. The simulation has no such rule, and missed it; reading the code found it.
