# A slow check kept its mark after it had passed

- **Who found it:** a model that followed the runbooks.
- **How it showed:** text files on demand were emptied over a slow link, and stayed marked as possibly cut.
- **Cause:** a save that outwaits its format's check leaves marked. The check went on, and could only add marks.
- **Fix:** its verdict takes the place of that mark.
- **Tests:** `TestASlowCheckLeavesAMarkOnlyIfItFails`, `issues/needless-holds`.
