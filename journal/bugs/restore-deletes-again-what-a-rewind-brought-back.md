# After a restore, a device deleted again what a rewind had brought back

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** Ana made files after the backup, Ben deleted them, and an administrator rewound Ben. He connected first after the restore, and deleted each as she sent it.
- **Cause:** his record of work still ended in the deletion, which outlasts whatever is sent again from before it.
- **Fix:** on crossing to another history, a device forgets each last deletion whose file it knew to be alive, or that an order which it missed has undone.
- **Tests:** `TestADeletionThatARewindUndidIsNotMadeAgain`, `issues/resending-after-a-restore/restore-deletes-again-what-a-rewind-brought-back`.
