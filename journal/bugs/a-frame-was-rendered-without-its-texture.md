# A frame was rendered without its texture

- **Who found it:** a tester, a model, with Blender on a node that keeps textures on demand.
- **How it showed:** 3 s into an outage, the first read of a texture failed. Blender painted it magenta and exited with 0, and that frame replaced the good one everywhere, unmarked.
- **Cause:** only a read that was under way waited out an outage. And an error counted only against files that its program had open at the time.
- **Fix:** every read on demand waits until the outage is 70 s old. A failed read or open stays in the record of what its program knows, which outlasts the client, until it has read the file. What it then saves is held, with or without fsync. A temporary or ignored file only carries the reason, and is held by the rename that lets it out: not until then is it known whether it is an edit.
- **Healthy twins, which sync:** an edit of a file that the program has read, a log, a database, and the work of shells, copiers and version control. Accepting one held file frees the program's next ones, or an editor would be held for days.
- **Cost:** for a laptop's first 70 s without a network, a read on demand waits where it failed at once. A batch that skips an unreadable file has its later outputs held, all 300 in one test, until one `accept` of their directory.
- **At first** only overwrites were held, to spare such a batch. But a render's frames are mostly new files, and the next job does not look at marks.
- **Wrong at first:** it asked whether the program was a shell as its save was judged, when one that has just ended no longer looks like one. Ten real jobs were run beside the last release, and only that differed.
- **Rejected:** a time limit, since a render goes on for hours with what it loaded at its start.
- **Left:** nothing counts against a child that was forked after the failure, or after a failed lookup or listing.
- **Tests:** `TestWhatAProgramSavesWithoutAFileThatItCouldNotReadIsHeld`, `TestAReadOnDemandWaitsOutAnOutage`.
