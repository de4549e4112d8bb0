# A frame was rendered without its texture

- **Who found it:** a tester, a model, with Blender on a node that keeps textures on demand.
- **How it showed:** 3 s into an outage, the first read of a texture failed. Blender painted it magenta and exited with 0, and that frame replaced the good one everywhere, unmarked.
- **Cause:** only a read that was under way waited out an outage. And an error counted only against files that its program had open at the time.
- **Fix:** every read on demand waits until the outage is 70 s old. A failed read or open stays in the record of what its program knows, which outlasts the client, until it has read the file. What it then writes over a file is held, and what it makes anew is marked.
- **Healthy twins, which sync:** a save with fsync, an edit of a file that the program has read, a log, a database, and the work of shells, copiers and version control. Accepting one held file frees the program's next ones, or an editor would be held for days.
- **Cost:** for a laptop's first 70 s without a network, a read on demand waits where it failed at once. A batch that skips an unreadable file has its later outputs marked.
- **Tried and undone:** holding new files too. It held all 300 outputs of `TestAnErrorBeforeTheOpenHoldsNothing`, and editors' saves by rename, where a new file replaces nothing.
- **Wrong at first:** it asked whether the program was a shell as its save was judged, when one that has just ended no longer looks like one. Ten real jobs were run beside the last release, and only that differed.
- **Rejected:** a time limit, since a render goes on for hours with what it loaded at its start.
- **Left:** a new file that is renamed over a good one is only marked. Nothing counts against a fsynced save, a child that was forked after the failure, or after a failed lookup or listing.
- **Tests:** `TestWhatAProgramSavesWithoutAFileThatItCouldNotReadIsDoubted`, `TestAReadOnDemandWaitsOutAnOutage`.
