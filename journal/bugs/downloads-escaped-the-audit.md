# Downloads escaped the audit

**Found by** model testers.

| How it showed | Cause | Fix |
|---|---|---|
| No read on demand was listed | The gateway copied the report without its revisions' ids | It passes them on |
| A laptop had 72 frames, and 8 were listed | Only a read reported | Fetching ahead does too |
| A device's next owner was missing | Rows were merged by device | And by person |
| `--until DAY` left that day out | A date meant its start | It lasts to its end, as for grants |

## The last minute before a crash or a revocation

A busy device reports once a minute, so either lost that minute.

| Option | Verdict |
|---|---|
| Report every 2 s | 30 times the records in the shards' logs |
| Keep the list on the disk | Mends only a crash, of a device that returns |
| Take a last report from a revoked device | A stolen key could write to the shards for ever |
| **Announce them to the gateway each second. It records them only if the connection ends first** | Chosen. The shards hear no more than before |

**Cost.** One small call a second for each folder in which a busy device downloads, and up to 2,000 entries for each connection in the gateway's memory.
What arrives in the last second is still missed, and a device that wants to hide can hide all.

**Tests.** `issues/audit-gaps`, `TestEachDownloadIsAnnouncedOrToldWithinASecond`, `TestOnlyWhatWasNeverReportedIsRecordedAtTheEnd`.
