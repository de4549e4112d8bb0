# A device that was behind in many folders was hung up on for ever

**Who found it.** A model testing delivery.

**How it showed.** With 1 MiB of log to read in each of 100 folders on 20 Mbit/s, a laptop had 100 of 2,000 files after 121 connections.

**Cause.** Every subscription saw an empty queue at the same moment, and then queued its page. The one that found 16 MiB there closed the connection, which dropped the rest.

**Fix.** A connection has four pages, of logs or snapshots, between the look at its queue and their being queued. Messages that a device cannot do without
(pages, `more`, welcomes and homes) have room above the limit that replies and live updates stop at, so a full queue no longer ends a connection.

**Cost.** A device that reads nothing and keeps subscribing can hold 64 MiB of a gateway's memory before it is hung up on, where it held 16.

**Tests.** `TestADeviceThatIsBehindInManyFoldersKeepsItsConnection` (`gateway`).
