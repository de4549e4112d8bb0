# A held job's marker had no mark

- **Who found it:** a model that tried the faults which the journal admits.
- **How it showed:** a job's output was held, and its `mv RUNNING DONE`, `ln -s data latest` or manifest of 100 KB reached colleagues with no mark.
- **Cause:** only a save of up to 64 KiB counted as a possible marker, and a link could have no mark.
- **Fix:** so does a small file that the job renames, a symbolic link, and text of up to 16 MiB. Links have marks from shard format 7.
- **Cost:** such a job's later text files are marked until its held one syncs.
- **Test:** `issues/markers/marker-passes-held-data-with-no-mark`.
- **Open:** the marker still shows without its data, and a script sees no mark: `TestAMarkerThatPassesAHeldSaveIsMarkedUntilThatSyncs`. If the client restarts between the marker and a late failure, the data leaves marked and the marker does not: `TestAMarkerFromBeforeARestartIsMarkedIfItsDataFailsLate`.
