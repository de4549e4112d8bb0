# A restore lost the save that a rewind had gone back to

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** Ana saved good work after the backup, her device spoilt it, and an administrator rewound that. After the restore the folder was as in the backup.
- **Cause:** content was hers to send only if it equalled her last save, and the repeated rewind had nothing to go back to.
- **Fix:** the device keeps the positions that an administrator's revision was taken from. Where those are lost, its work ends with that save, move or deletion (`asRewound`). It keeps only its last save, so it cannot tell its own earlier one from a colleague's. Then both send it, and equal bytes merge.
- **Tests:** `TestTheWorkThatARewindWentBackToIsSentAgain`, `issues/resending-after-a-restore/restore-loses-the-save-that-a-rewind-went-back-to`.
