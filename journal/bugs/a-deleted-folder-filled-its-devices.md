# A deleted folder filled its devices

- **Who found it:** a tester, a model.
- **How it showed:** a lost folder's files stayed for good, since it is read-only and `vouch evict` freed nothing. They counted against the budget, so live work was evicted for them.
- **Fix:** they count against no budget. `vouch forget` removes the folder, as a wipe does but on a person's word, and refuses without `--force` while anything in it never reached the servers. `vouch evict` frees its synced files, unless the servers may have been restored since, when they could be the last copies.
- **Its record stays,** with a flag that hides it, since the index numbers folders by their order. If it is granted again it is listed anew.
- **On a full disk** its synced files go before any live one. The servers prove nothing to a former member, and a restore or a rollback takes a folder away just as an administrator does. So they go only once a live folder has confirmed that neither has happened, and this device's own saves stay.
- **Left:** those saves, and all of a folder that was lost before a restore, take room until a person acts. `vouch status` names the command.
- **Tests:** `TestALostFolderCanBeForgottenAndComeBack`, `TestALostFoldersFilesCountAgainstNoBudget`, `TestALostFolderIsEvictedOnlyIfNoRestoreTookIt`, `TestALostFoldersFilesMakeWayOnAFullDisk`.
