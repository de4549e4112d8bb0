# The brake stopped harmless work, and let `sed` through

- **Found by:** The manual's own measurements, and a reading of the code.
- **How it showed:** Installing packages over a colleague's `node_modules` was stopped, as were some 80 stale saves that only became conflict copies. `sed` dropping every other line ruined 1,999 files of 2,000.
- **Cause:** Harm was judged as if every op would replace its file, and as if every file were someone's work. Similar text counted only below an eighth of its size.
- **Fix:** In format 5, an op that has lost a race counts nothing. Under `node_modules`, `site-packages` and `__pycache__` only scrambling counts. That goes by the directory and not the program, since `rm -r` often comes first. A colleague's text that loses a third counts as destroyed: that `sed` is now stopped with 426 of 2,000 harmed, and the healthy programs that write text still pass.
- **Cost:** Minifying over 400 of a colleague's files in place now needs approving. Each op's parent is looked up twice. Left as they were, since 3 KiB of a file cannot tell them from work: smaller edits by a script, and xor over an unknown format, which pass and raise the mass-change alarm; and headerless noise over noise, which is stopped.
- **Tests:** `TestWhatOnlyBecomesAConflictCopyHarmsNothing`, `TestInstalledPackagesMayBeReplacedButNotScrambled`, `TestCuttingAThirdOfAColleaguesTextDestroysIt` (meta/folder).
