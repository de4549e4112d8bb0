# rsync to a plain disk undid a colleague's deletion

- **Found by:** a tester (a model), on the real programs, attacking [the fix for moves onto equal files](a-move-onto-an-equal-file-was-lost.md).
- **How it showed:** `rsync -a --remove-source-files d /disk/archive/`, with a folder named `archive` that had equal files. A colleague's deletion there was undone, and their edit got a conflict copy.
- **Cause:** every ending of the last word of rsync's command line was tried as a path in the mount. That also missed real destinations: `.`, a symbolic link, or one before `--exclude .git`.
- **Fix:** rsync's fork works in the destination, and rsync itself in its present source, so the kernel has resolved both. The program's table of mounts says whether they are in this device's, also in a container. Together they give the copy's exact path.
- **Weighed:** parsing rsync's options. Over 50 take a value, and the directory in which it started is gone by then.
- **A hidden rsync** shows no working directory. Its last word counts if it leads into the mount, or begins with `../` while no source is absolute.
- **Cost:** four small reads of `/proc` for each file that rsync deletes, on a device with several folders.
- **Tests:** `TestOnlyADestinationInThisDevicesMountCounts`, `issues/moves-onto-equal-files`.
