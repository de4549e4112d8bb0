# A device deleted a file that `--except` had rescued

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** after a mistaken `empty`, Ben started a file under an old name. The restore left the order out, and his client deleted Ana's file to take the name.
- **Cause:** a device repeated anybody's deletion that had freed a name for it.
- **Fix:** it repeats one only if it followed the lost log itself, and that deletion was no administrator's. Otherwise the two files collide. So a device that took a snapshot since the backup may make a conflict copy where a colleague's deletion would have come later.
- **Tests:** `TestNoDeviceRepeatsAnAdministratorsDeletion`, `issues/resending-after-a-restore/except-is-undone-by-a-file-made-anew`.
