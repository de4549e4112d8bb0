# Commands acted on the wrong files

- **Found by:** Models testing guards, and names.
- **How it showed:** After `cd latest`, a link to `v3/shots`, `vouch rewind ..` rewound the whole folder and `vouch pin .` pinned only the link. In `shared/`, after `rm -r art`, `vouch rewind art` rewound the folder called `art`.
- **Cause:** Paths were cleaned as text against the shell's `$PWD` before links were followed. A path that did not exist was always read as `vouch status` prints it, though deleted paths are what `restore` and `rewind` are for.
- **Fix:** A path is walked name by name from the real working directory, as the kernel does. When it could also start with a folder's name, `log`, `cat`, `restore` and `rewind` ask whether the working directory's reading has a history, and `discard` whether it has unsent changes. If so, that is meant.
- **Cost:** One more request for such a path. Other commands do not ask, so pasted paths still work offline.
- **Tests:** `TestAPathThroughALinkMeansWhatItDoesToOtherPrograms`, `TestADeletedDirectoryIsNotTakenForTheFolderOfItsName` (test/e2e).
