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

With three servers under the race detector on a busy machine, the first commit after the fault took 0.31 s
for a stopped leader and 1.06 s for one whose outgoing bytes were all dropped: one run each of
`TestCommitsAndEventsSurviveTheLeader`, which logs the time.

**Not covered.** If only the link between one gateway and a leader is cut, the leader stays, and that
gateway's commits to the shard wait. Followers do not forward.

**Batching.** Up to four calls to a shard are in flight from one client, and commits that arrive meanwhile
share the next call and its Raft entry. A lone commit never waits for company.

**Bulk changes.** The control group also renews gateways' leases, so a change is limited to 20,000 items,
and the client sends a larger one in parts. Each part is whole or nothing; the whole is not.
