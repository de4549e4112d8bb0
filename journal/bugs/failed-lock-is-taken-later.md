# A lock whose command had failed was taken later

**Found by** a model reading the fix for [a refused lock](refused-lock-is-taken-later.md), as a lead. It was shown with the keeper's test, not on the real programs.

**How it showed.** `vouch lock` failed as offline, its request arrived all the same, and colleagues were shut out by a lock that nobody would release.

**Cause.** The servers cannot know that the asker gave up, and the device forgot that it had.

**Fix.** The device remembers each file whose `lock` got no answer. It treats a lock that comes for one like an automatic lock, and gives it back once the file is idle, unless `lock` has succeeded since.

**Left.** That memory ends with the client, and the lock holds while its device is away. `vouch locks` shows it.

**Cost.** None.

**Test.** `TestALockThatComesAfterItsCommandFailedIsGivenBack` (`device/locks`).
