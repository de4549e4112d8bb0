# A gateway with a slow path to the block servers kept its devices

**Found by** a model checking a record of clients under faults.

**How it showed.** With 100 KB/s between a folder's home gateway and the block servers, a save of 900 KB took 30 s beside a healthy gateway. With that path cut outright it took 1.7 s.

**Cause.** A gateway sent its devices away only for block servers that were lost, and the empty questions that decide that got through.

**Fix.** The path *crawls* if a store, or a read that is arriving, has taken 4 s while all others together moved under 8 MiB. A gateway then sends its devices away, provided another answers, does not crawl, and doubts fewer than two block servers. The save now takes 4.7 s.

**Rejected.** Any one slow call would let two slow disks empty a busy gateway. Forgetting the verdict after 20 s could move a 25 s store back and forth for ever when every gateway's path is slow, so it lasts 40 s, or until a large block moves quickly the same way: at first a quick read acquitted slow stores. Reporting a crawl as doubt of every server needed no new field, but then a path that had been mended was no refuge from a gateway that was cut off outright: a save took 3.6 s instead of 1.9.

**Cost.** While the path stays slow, a save waits 4.5 s about every 40 s to find that out. A stall of all the block servers' disks can send a quiet gateway's devices to another. A gateway's standing has a new field, which the last release ignores.

**Tests.** `TestSavesLeaveAGatewayWhosePathToTheBlockServersIsSlow` (`test/network`), `TestAPeerThatHasCrawledIsARefugeOnlyFromACut` (`gateway`) and `TestOnlyAPathThatMovesLittleCrawls` (`blocks/blockclient`).

**A regression, found by a model trying to break this.** After a 6 s stall of the block servers, one gateway yielded for 40 s to another that had then lost the metadata servers, and turned that one's devices away: saves stopped for 37 s.
It now yields only to a gateway that welcomes devices. `TestAGatewayThatHasCrawledYieldsToNoPeerThatIsSendingItsOwnDevicesAway` checks the rule.
