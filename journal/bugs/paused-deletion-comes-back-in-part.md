# `restore` brings back only the last part of a deletion that paused

- **Found by:** A model reading the manual's limits.
- **How it shows:** `rm -r d` pauses for over two minutes, as on a laptop that sleeps. `vouch restore d` brings back only what went after the pause. Nothing is lost, and a rewind to a time brings back all.
- **Why it stayed:** The log of that is the same, revision for revision, as the log of `rm d/first`, three minutes of nothing, and `rm -r d`, where `first` must stay deleted. A longer gap only moves the line. Telling them apart needs each deletion to name the process that made it, through the device's queue, the protocol and the log.
- **Test:** `TestARewindBringsBackATreeWhoseDeletionPaused` (meta/folder). It was [fixed later](paused-deletion-is-partly-restored.md), in just that way.
