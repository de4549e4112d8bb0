# A second restore forgot a rewind

- **Found by:** a tester (a model), on the real programs. The sixth release has it too.
- **How it showed:** Backup, harm, backup, rewind. The first backup was restored, and then the second. The rewind was skipped in silence, and a `drop-history` after it then destroyed the good content.
- **Cause:** The first restore logged a repeat that had found nothing to undo. The second backup has all of that record, so the order counted as done.
- **Fix:** A record counts only if it reached as far as this history shares with the order's other records. Expired positions are left out of that, since after a rollback they only pass for shared.
- **Tests:** The scripts `second-restore-forgets-a-rewind` and `second-restore-drops-what-a-rewind-brought-back`.
