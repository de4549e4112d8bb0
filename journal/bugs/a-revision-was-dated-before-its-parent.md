# A revision was dated before its parent

- **Who found it:** a tester, a model, with a starved leader. The gap was up to 53 ms.
- **Cause:** rounds of commits read the clock before they are submitted, and can pass each other.
- **Fix:** from shard format 8, a commit that is up to 2 s behind its folder's last takes that one's time.
- **Rejected:** any distance. A clock that was once a year ahead would date the folder's work for a year.
- **Test:** `TestACommitThatWasPassedIsNotDatedBeforeItsParent`.
