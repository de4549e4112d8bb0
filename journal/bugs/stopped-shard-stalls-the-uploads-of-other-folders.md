# Stopped shard stalls the uploads of other folders

- **Case:** One folder does not hold up another, and only the saves of a shard that has no majority queue. Two of five metadata servers are down, which stops some shards. The control group and the other shards go on. A device saves ten files of 1.1 MB in each of three stopped folders. Their uploads keep all of the device's 24 slots while they retry, so a file that it saves in a healthy folder never leaves, nor anything behind it there.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** a put keeps its slot while the link retries "no leader" for ever (`syncer/upload.go`, `slots.go`), and there are 24 for all folders. By reading, two folders in mid-upload are enough.
- **Fix:** A put that has been refused for 2 s for lack of a leader fails if every slot is taken. Its upload is tried again like any that failed.
- **Weighed:** Waiting without the slot would keep 16 MiB in memory for each stopped folder.
- **Test:** The script `stopped-shard-stalls-the-uploads-of-other-folders`.
