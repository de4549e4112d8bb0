# A restore lacks later uploads

- **Found by:** a backup, an upload from a browser, and a restore on new servers.
- **Showed as:** the file left the folder, and a member's quarantine had it as "lost: the servers went back".
- **Cause:** only authors send their work again, and neither a browser nor the front keeps any. It is the case of [an absent author](../limits-of-going-back.md#an-author-is-absent-after-a-restore), for good.
- **Test:** `TestAnUploadAfterABackupOutlastsItsRestore` is marked. It also checks that `quarantine restore` brings the file back.
- **Left:** all of it. A member could send it, but in its own name, and the members would have to agree on which. If no member had fetched it, only its uploader has the bytes, and is not told.
