# An edit in a moved directory merged with a colleague's equal file

- **Showed as:** An edit, and then a move of its directory, waited behind an upload. A colleague deleted that directory and made it again with an equal file. Both showed here, and an edit of one replaced both.
- **Cause:** The edit makes its file again under the old path, where the servers merge it with its equal. Only new files were kept from that.
- **Fix:** So is every file that the servers lack, whether new or deleted.
- **Rejected:** Every file with queued ops. An edit of one that the servers still have would become a needless conflict copy.
- **Test:** `TestAnEditInAMovedDirectoryLeavesAColleaguesNewOneAlone`.
