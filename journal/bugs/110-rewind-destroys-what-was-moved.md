# A rewind destroyed what was moved after its list

- **Found by:** Models testing names, and the console.
- **How it showed:** Files that were moved to safety while `rewind` waited for its answer were deleted at their new paths. Later renames and deletions were undone. It exited 0.
- **Cause:** A rewind's ops were judged as ordinary ones, which forgive the device's own moves, and revive what was deleted.
- **Fix:** Each planned op carries a sum of the paths of its file's directory and of its target's, as they will be when its turn comes. In format 5 it is dropped unless those hold and its parent is still the newest revision. Comparing log positions was rejected: a plan moves directories itself, and a `chmod` of one should not stop it.
- **Cost:** A field in `Op`, and a read for each directory above a rewound file. A file that was edited after the list no longer gets the old version beside it as a conflict copy. A released client drops the field, and rewinds by the old rule.
- **Tests:** `TestARewindKeepsEveryChangeMadeAfterItsList` (meta/folder).
