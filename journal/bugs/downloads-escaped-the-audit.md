# Downloads escaped the audit

**Found by** model testers.

| How it showed | Cause | Fix |
|---|---|---|
| No read on demand was listed | The gateway copied the report without its revisions' ids | It passes them on |
| A laptop had 72 frames, and 8 were listed | Only a read reported | Fetching ahead does too |
| A device's next owner was missing | Rows were merged by device | And by person |
| `--until DAY` left that day out | A date meant its start | It lasts to its end, as for grants |

**Not tried.** A revocation or a crash still loses up to a minute of reports. Reporting every 2 s would put 30 times the records in the shards' logs, and would only narrow the gap.

**Tests.** `issues/audit-gaps`.
