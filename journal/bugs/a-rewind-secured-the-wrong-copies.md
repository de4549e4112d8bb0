# An administrator's rewind secured copies that would be collected

- **How it showed:** a rewind to a joined block was acknowledged while one of its segments had a single copy.
- **Cause:** it found the block on no server, put it together and stored it whole. Its shard still retained only the segments.
- **Fix:** it asks how each block is stored, and secures that. Joined blocks are listed as unstamped, so the shard sends the commit back if one has expired meanwhile.
- **What was rejected:** keeping the whole copy. A folder at its quota could then not be rewound.
- **Test:** `TestAnAdministratorsRewindSecuresAJoinedBlocksSegments`.
