# Finding a leader that fails in silence

**Problem.** Saves must flow within 3 s of any one server failing. A killed leader resets its connections,
but one that is paused or cut off one way says nothing, and the connection's keep-alive takes 3 s to notice.

| Option | Why not |
|---|---|
| A short timeout on each call | Must be shorter than an election yet longer than the slowest honest call, such as planning a large rewind. Under overload it multiplies the load |
| Send the call again to another server after a delay | Repeats large requests, and followers would only refuse them |
| Poll every server all the time | Every gateway and block server pays for it when nothing is wrong, and one-shot commands get nothing |

**Chosen.** A call that has waited 250 ms keeps waiting, and has the client ask all metadata servers who
leads, ten times a second. Calls to one group share the questions. An answer with a term at least as high
that names someone else replaces the route, which cancels every call on the old one and retries it. A slow
leader that still leads is left alone. A follower of a shard's events treats half a second without a
heartbeat the same way. Any call that fails lets the next claim win whatever its term, since terms can go
back after a cluster is restored.

**That was a storm waiting for enough servers.** Overload makes every call slow at once. With 12 metadata servers and 17
groups, each client then asked 4,000 questions a second, and each race opened 11 tunnels of two handshakes. Questions and handshakes
took a third of a gateway's time and about a quarter of a metadata server's, which kept the calls slow: a cluster offered three times its capacity
fell to 150 commits/s, had updates a minute late, and had a gateway still unready three minutes after the load had ended. Three servers had
hidden it. We had rejected short timeouts because they multiply the load, and then built something else that did. Now:

- A leader that has answered any call in the last 250 ms is not doubted, however slow one call is.
- Only the group's own servers are asked, and one other in case the map is old. None is asked again before it has answered.
- A race tries two detours at most, and only through servers that have answered in the last second.

The same run then held 2,000 to 2,400 commits/s and kept every promise. The slowest save over the 54 partial cuts below was 2.4 s.

With three servers under the race detector on a busy machine, the first commit after the fault took 0.31 s
for a stopped leader and 1.06 s for one whose outgoing bytes were all dropped: one run each of
`TestCommitsAndEventsSurviveTheLeader`, which logs the time.

**Batching.** Up to four calls to a shard are in flight from one client, and commits that arrive meanwhile
share the next call and its Raft entry. A lone commit never waits for company.

**Bulk changes.** The control group also renews gateways' leases, so a change is limited to 20,000 items,
and the client sends a larger one in parts. Each part is whole or nothing; the whole is not.

## A leader that only its peers can reach

**Problem.** Raft is content while a leader reaches its followers. On separate machines we cut one off from the gateways
alone, and its shards' saves waited out the whole partition: 12.5 s for 10 s.

| Option | Flaw |
|---|---|
| Clients complain to a follower, and the leader hands over | One sick gateway drives all leadership onto the one server that it reaches. Two gateways with different cuts leave no leader that suits both. And the leader must guess when it is safe to return |
| Followers forward calls | Each of thirty calls, and the event stream, needs a forwarding twin, and the leader must take a peer's word for who is calling |
| Send the devices to another gateway | Already done when one gateway is at fault, but no use when all are, and it costs 10,000 handshakes for one bad link |
| **Tunnel the connection through a peer** | Chosen. TLS runs end to end inside, so no call knows of it, and Raft is not involved. It costs the peer a copy of that traffic |

A call that is slow or fails starts a race. The current path gets 250 ms to answer an empty question, on a connection
kept for that, and then others are tried too. A detour needs two handshakes, so it cannot beat a path that is
merely busy; that matters, because changing path retries every call in flight. Going back takes three good answers in a row.

Listing every partial cut of one server found a second hole. A gateway that reached the metadata servers and its
devices, but at most one block server, kept those devices: its calls hung in dials, and only silence from a shard made it
send them away. A block server that is slow or fails is now asked an empty question until it answers. One that does not
is stepped around at once, and a gateway that has lost two, enough to hide a saved block, sends its devices to one that
has not. Tunnelling was rejected here, because it would put all of a gateway's content through some other server.

`go test ./test/network -run PartialCut -v` makes 18 such cuts, each both ways and each way alone.

With three shards and six saves in flight, none took over 2.9 s. A thousand devices on sixteen shards (`test/faults/soak`)
then showed 4.1 s for a gateway cut off from every metadata server. Shards fall silent a heartbeat apart, so its first pass
sent away only the 78 devices of the earliest, and the other 423 waited two seconds for the next pass. A shard that fails now
starts a pass at once, and the same run gives 1.9 s.

Under the race detector on a saturated machine, one cut of a gateway from its block servers once stalled for over 24 s. A gateway
ignores any check that ran late, so that its own starvation does not make it shed; starved for good, it never would. Eight late
checks in a row with nothing reachable now count. We could not reproduce the stall, so that cause is inferred.

On separate machines the cut that had taken 12.5 s took 0.6 s. That run did not repeat the first release's slow disks (1.0 s for a
metadata server capped at 20 operations a second, 0.4 s for a block server); the one-machine suite still has them.
