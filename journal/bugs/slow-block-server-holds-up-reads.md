# One block server with a slow link held up reads

**Who found it.** A model testing the core under load and long faults.

**How it showed.** With one block server sending at 2 Mbit/s, the open of a 4 MiB file took 18 s, though two healthy servers had it. With that server dead it was instant.

**Cause.** A read was repeated elsewhere only after silence, and a server was ranked only by what it still owed.

**Fix.** A read that has been arriving for 1.5 s is raced against the next home. If it loses, its server is asked last for 30 s.

**Cost.** On a gateway whose own link is full, one long read of each server at a time is fetched twice. One read in 30 s waits 1.5 s to find that a server is still slow.

**Tests.** `TestAReadThatTricklesIsOvertakenAndItsServerAskedLast` (`blocks/blockclient`).
