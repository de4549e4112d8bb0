# Rolled-back disks lost commits in silence, and a new folder took a lost one's id

**Found by** a model reading the manual's limits. A model testing the operator's tools showed the second part with `recover`: a new folder's members received a lost folder's files.

**Cause.** A folder's id was a count, and servers that go back count again.

**Fix.** From control format 3 the id is drawn from a hash of the command. The control group also notices that it [has lost a map](recover-loses-keys.md), logs that, and has every device check its folders.

**Left.** If the third server has the commits, the restart gate gets them from it. If only the two rolled-back disks had them, no server has a trace of them, and none can object. Devices notice by their cursors, and send their own work again.

**Cost.** Control format 3. Ids no longer show the order in which folders were made.

**Test.** `TestAFolderNeverTakesTheIDOfOneThatWasLost`. `TestTwoDisksRolledBackTogetherLoseNothingInSilence` is marked as known to fail.
