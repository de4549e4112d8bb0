# A state that was copied to a second machine ran twice unnoticed

**Found by** a model testing the product's guards.

**How it showed.** Both machines were given one lock, and one's deletion erased a file that the other had renamed. `doctor` was content on both.

**Cause.** A device was its key. The servers excuse much between a device and itself, since it has seen its own work.

**Options.**
- Bind the state to the machine's id. Cloned images share that, and a moved state would need an administrator.
- A counter in the control group that each start advances. A copy then looks like a state from a backup, which must be let in, so the copy would evict the original.
- One running instance at a time. Chosen.

**Fix.** Each run of the client draws an id for its hello. Before it greets a device, a gateway asks itself and the others for a connection with that key and another id, and pings it. If that answers, the newcomer is refused,
says why in `status` and `doctor`, keeps its work and tries again. If not, that connection is closed, so a crash, a move or a restore needs no help.

**Left.** Two copies that are never connected at once are one device with a state that goes back and forth, and nothing can tell that from restores. Each receives the other's work, and racing edits become conflict copies.
Gateways that cannot reach each other can each admit one, until either reconnects.

**Cost.** One call to each other gateway for each connection, and up to 1 s when an earlier run's connection has yet to time out.

**Test.** `copied-state-runs-twice-unnoticed.py` in `test/issues`.
