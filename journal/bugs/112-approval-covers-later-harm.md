# An approval covered harm done after it

- **Found by:** A model testing names.
- **How it showed:** While an approved large save went up, a script deleted 1,000 of a colleague's files, and all passed.
- **Cause:** The approval's end was taken from the device's next commit, whenever that came.
- **Fix:** `vouch approve` sends the device's clock. An administrator's approval is put on that clock by the time between it and the next commit, with a second for the commit's journey.
- **Cost:** A field in `BrakeRequest`, under format 5. An administrator who approves while the program still runs may have to approve again. The script was run with its `wait` allowed to exit 1.
- **Tests:** `TestAnApprovalEndsWhenItWasGivenHoweverLateTheNextCommitIs` (meta/folder).
