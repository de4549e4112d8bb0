# Starved servers kept dialling each other

**Found by** CI: beside other tests, the clusters of `test/network` never became ready.

**How it shows.** One case of that test, whose nine servers share a process under the race detector, was held to a fifth of a core by a cgroup.
Unstarved, the whole case opens 180 connections. Starved, it opened 926 in its first minute, and went on at that rate.

**Cause.** Every wait for a peer was a fixed time, and the answer to each that ran out was a handshake, the dearest thing that a server does.

| Wait | Rule now | Connections in a minute |
|---|---|---|
| Before | | 926 |
| After 250 ms a race opened two detours, and closed them unfinished | A path is broken only if it stays silent three times as long as a peer takes to answer on a connection that is open anyway. Rivals stay connected between races | |
| An answer to "who leads?" was thrown away after 2 s | It is taken however late | |
| Raft gave a dial 3 s, with its handshake | The 3 s end once TCP has connected | 566 |
| Three silent seconds ended any connection | One whose handshake was slow gets twice that time more, up to eight ticks, for thirty times as long as the handshake took | 276 |
| Block servers tried gateways' tunnels after 250 ms | Only once the direct connection has ended | 259, in 81 s |

One run each, on a shared machine at a load of 40 to 230. With two fifths of a core, the first three rows took the case from 45 s and 290 connections to 33 s and 214.

**Wrong guess.** We blamed the detours. A log of each dial and its end showed the watchdog: 150 connections ended with "no answer for 3s" within 20 s, and their handshakes starved the next 150.

**Rejected.** One gauge of slowness for the whole process, from its recent handshakes. A single paused peer would then have slowed the finding of every other fault.

**A regression,** found by a tester: when the one reachable server changed, saves took 4 s in 17 of 22 cuts, against 6 of 22 before. The peer was timed over its own dead detour. Asking only a direct path passed a first test, whose cut connections came back, but the script still took up to 8 s: a rival that had lost was kept, with a handshake that never ended. A win now closes them: `TestADeadDetourIsLeftAtOnceWhenACutMoves`. Three cuts of nine still take 4 s, as on the sixth release. That is not traced.

**Cost.** A metadata server that hung and was reset rejoins in 5 to 8 s, where it took 1. Its kernel had taken its peers' connections, whose handshakes now wait 10 s.

**Left.** With a fifth of a core that case still runs out of its own time, though it no longer dials in a storm. At a load of 250 on 32 cores, two cases did, one before anything was cut. So `.ci/test` still runs it alone. A handshake still has only 10 s.

**Test.** `TestAStarvedClientKeepsItsConnectionsAndGetsItsAnswers`, on the simulated clock. The old code dialled 18 times where 4 do.

**The two stalls.** `TestAServerThatHungAndWasResetRejoinsAsSoonAsAnyOther` is marked: 9.4 s against 0.3, at the worst moment. The 4 s of a cut that moves did not show in 300 moves on the simulated network, so it has no test.
