# Work that was sent again was dated at the resend

- **Found by:** A model testing the operator's tools.
- **How it showed:** After a restore, a rewind to a moment at which a file had long been acknowledged deleted it.
- **Cause:** The new op was stamped like a fresh save. Saves from the outage named a position in the lost log, which the servers read as a later time.
- **Fix:** The op takes the time of the lost revision, and later ops name only what both histories share.
- **Left:** Only a file's last state comes back, with its last time.
- **Found again,** twice, by a model testing that fix. The time that was kept was the commit's, so an offline save, or any after a second restore, was still late. It is now the save's.
  And a deletion took the resend's time once a colleague had committed, which had been thought harmless. The brake then saw no pause after it, so `discard --undo` rewound the good work before the harm too. The servers no longer date a deletion from a lost history by its position.
- **Tests:** `times_test.go` in `test/backup`.
