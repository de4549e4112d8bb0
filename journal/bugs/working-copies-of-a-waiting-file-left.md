# Working copies of a file that waited for its rule left

- **Found by:** a tester (a model), on the real programs, with the holders of new rules paused.
- **How it showed:** the file stayed once the rules came, but Vim's undo file left with its password. So did a `cp` to `.orig` after its directory had been renamed.
- **Cause:** only the opening of a file that was known to be ignored counted. A backup went by what its original's entry said, which depended on which of the two was judged first.
- **Fix:** an opening of a waiting file is kept with that file's paths, and is settled before the rules judge anything. A backup asks how its waiting original will be judged.
- **Weighed:** giving the copy its source's paths, which are stored. Those outlast a rename, so `sed -i` over many waiting files would have kept all that followed an ignored one.
- **Open:** the openings are in memory, as is the author of a new file. A restart during the wait still lets an editor's copy leave, unless it is named as a backup: the marked rows of the test.
- **Tests:** `TestAWorkingCopyOfAWaitingFileSharesItsFate`, `issues/copies-of-waiting-files`.
