# A stale patch made a file that nobody wrote

**How it showed.** A program read a file, a colleague saved it, and the program wrote a few bytes in place. The conflict copy was the colleague's file with those bytes.

**Cause.** A draft always began as what the name showed.

**Fix.** A stale patch's draft begins as the revision in the program's record, which the servers give. The write waits 10 s at most.
Offline, or for a file that takes longer, the old result stands and is marked.

**Rejected.** A draft on top of a revision that is fetched on demand needs no wait, but its writes would fail once the device went offline.
Replaying the writes at the close would replace a draft that the program had fsynced.

**Left.** Stores through a mapping arrive as whole pages of the colleague's bytes, so they still mix, in a conflict copy that is marked.

Two tests had asserted the mixed bytes, and now assert the program's own.
