# A pin ended when a colleague replaced its directory

- **Who found it:** a model that tested the client.
- **How it showed:** after `mv site site.old; mv next site; rm -r site.old`, or a directory above the pin being made anew, offline reads gave `EIO`.
- **Cause:** [a deleted pin](pin-is-lost-to-a-save-of-the-same-bytes.md) waited under its parent's id, and only at its last name.
- **Fix:** it waits at the paths that colleagues' moves have given it, which follow their directories: the first, and the last seven. The oldest that has a file takes it. `unpin` of a directory ends those beneath.
- **What failed:** a separate wait at its first and its last path. A tester found that the second swap took the wait at `old`, and so lost the first path.
- **Open:** a lost index forgets a pin that waits, and a pin from an earlier release has only its last path.
- **What it broke:** [new names grew slow](waiting-pins-slowed-every-new-name.md).
- **Rejected:** pinning the old name at each move, which would pin every rotated log.
- **Cost:** a file that has taken the first name of a renamed pin is pinned when that is deleted. The move of a directory reads its folder's pins.
- **Tests:** `TestAPinStaysWithItsPathWhenAColleagueReplacesADirectory`, `TestAPinThatWaitsFollowsItsDirectory`.
- **Marked:** `TestAPinThatWaitsOutlastsALostIndex`.
