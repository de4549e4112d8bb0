# A rule that was held, or had lost a race, kept nothing back

- **Found by:** A model testing the client.
- **How it showed:** A setup script added `*.pem` to `.vouchignore` and exited 1, so the save was held. `cat` showed the rule, and `key.pem` was published. So it was when the rule lost a race and sat in a conflict copy.
- **Cause:** Rules came only from the file's last finished save.
- **Fix:** A rule counts from when somebody writes it. The draft and each conflict copy are read too, before the next new file is judged, and what they match stays as once ignored. That ends when the draft or the copy does.
- **Rejected:** Making all new files wait while the rules are held or open, which stops ordinary work. Keeping the former rules for as long as a conflict lasts, which protects only the loser's device.
- **Cost:** A rule that the winner removed on purpose applies until the conflict is resolved. A copy that was on the device before the upgrade is not read until it changes.
- **Test:** `TestARuleKeepsFilesBackThoughItsSaveHasNotLanded` (device/files). The tester's script passes.
