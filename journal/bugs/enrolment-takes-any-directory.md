# `enrol` took any directory for its state

- **Found by:** A model testing the client, as a lead.
- **How it showed:** With `--state` inside another device's mount, the new device's key was published. With a directory of other files, the device replaced or removed those that had its own files' names, such as `drafts/journal`.
- **Cause:** Only the mount point was checked, and only by the letters of its path.
- **Fix:** A first enrolment refuses a state that, links followed, is inside any device's mount, or that holds anything but dot files, empty files and what an interrupted enrolment leaves.
- **Later:** It also refuses a mount point inside another device's mount, or one that a link leads into its own state.
- **Cost:** A script that put its token or log in the state directory first must put it elsewhere.
- **Test:** `TestAStateMustBeEmptyAndOutsideEveryMount` (e2e).
