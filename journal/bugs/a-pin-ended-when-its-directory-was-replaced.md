# A pin ended when a colleague replaced its directory

- **Who found it:** a model that tested the client.
- **How it showed:** after `mv site site.old; mv next site; rm -r site.old`, or a directory above the pin being made anew, offline reads gave `EIO`.
- **Cause:** [a deleted pin](pin-is-lost-to-a-save-of-the-same-bytes.md) waited under its parent's id, and only at its last name.
- **Fix:** it waits at its last path, and at the one where it was made. Whatever has either takes it. `unpin` of a directory ends those beneath.
- **Rejected:** pinning the old name at each move, which would pin every rotated log.
- **Cost:** a file that has taken the first name of a renamed pin is pinned when that is deleted.
- **Test:** `TestAPinStaysWithItsPathWhenAColleagueReplacesADirectory`.
