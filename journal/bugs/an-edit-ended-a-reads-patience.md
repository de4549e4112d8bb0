# An arriving file that was edited here did not wait out an outage

- **Found by:** reading, in search of the independent check's seed 9435, whose record was not kept. Whether this was its cause is not known.
- **Showed as:** `EIO` 3 s into an outage, from a write to part of a page that had yet to come, or a read of the draft or of its save.
- **Cause:** [only reads of the arriving revision itself](an-outage-cut-a-streaming-read.md) were patient.
- **Fix:** every read and edit is, while its file's revision is coming, or a save on top of that is being filled in.
- **Cost:** on a laptop that has left its network, such a write fails after ten minutes and not 3 s.
- **No fault:** seeds 9480 and 9486 look like reads of a file that was opened while it arrived, ended by `vouch pause`. The manual promises going back only for a revision that nobody has opened.
- **Test:** `TestAnArrivingFileThatIsEditedHereWaitsOutAnOutageToo`.
