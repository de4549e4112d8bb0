# A drop gave up its spare room

- **Found by:** A tester (a model), with `drop-gives-up-its-spare-room-on-a-full-disk.py`.
- **Showed as:** On a full disk, a `backups drop` that freed nothing lost the spare file. Another program took that room, and the next drop failed.
- **Cause:** The file was made again only with 64 MiB free.
- **Fix:** A drop takes back what it had, as far as the disk allows.
- **Test:** That script.
