# `cluster status` called a block server well while it refused everyone

- **Found by:** A model testing the operator's tools. It was new with the rule that [a server out of touch serves nobody](064-removed-at-a-cut-off-server.md).
- **How it showed:** Two block servers could take calls but make none. No save was acknowledged, and the table said `ok` of both.
- **Cause:** `/ready` knew of the refusal, and the status reply knew only of the disk.
- **Fix:** The reply's problem covers both.
- **Test:** `TestAServerThatWouldNotHearOfARemovalTellsAdministratorsOnlyItsStatus` (blocks).
