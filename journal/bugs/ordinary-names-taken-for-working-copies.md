# `tmp.c` and `temp.csv` never left, and `wait` said nothing

- **Found by:** A model testing the client.
- **How it showed:** `rsync -a` of a project with an ignored `build/` kept every file with a name such as `tmp.c` on the device. So did a script that sourced `.env` and wrote `prices_new`. `wait` exited 0 in silence.
- **Cause:** [The rule for working copies](058-links-temporaries-and-nested-rules.md) counted *making* an ignored file as opening it, judged a file again by its final name after the rename into place, and took a shell that reads settings for an editor.
- **Fix:** Making a file tells a program nothing. A file whose unique name was drawn for its final one is in place. A shell's backup must be named after what it opened. `wait` now names what is unshared.
- **Failed first:** Not counting any open of an empty file. The seeded search for leaks showed that a tool may read one and then fill it through another name.
- **Went too far:** A second model found that `rsync .env env.bak` and a shell's own `env.bak` then left. Only a name with a document's extension counts as in place, and a shell is excused only for endings such as `_new`.
- **Still so:** A script that sources `.env` and writes `temp.csv` beside it keeps that file back, and `wait` names it. The mount sees the same calls as for `v=$(<.env); echo "$v" >temp.txt; mv temp.txt .env`, and a leak cannot be taken back.
- **Test:** `TestOrdinaryFilesWithWorkingNamesSync` (device/files); against the leaks, `TestNoWorkingCopyOfAnIgnoredFileLeaves` and `TestAShellsBackupOfAnIgnoredFileStays`. The tester's script now misses only `temp.csv`.
