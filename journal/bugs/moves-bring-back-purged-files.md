# A move can bring back a purged file

- **Found by:** a tester (a model), on the real programs. The sixth release has it too.
- **Open.** Neither was tried, for lack of time.

| How it shows | Cause | What a fix needs |
|---|---|---|
| An offline device moves a file over another, or to another folder, and it is then purged. On connecting, the device publishes the bytes under the new name | The queued save is of another file, so neither the device nor the shard knows it for the purged one | The device must drop unsent saves whose content is the purged file's. A copy in another folder must also wait until its original's folder has caught up, which no queue does today |
| The sixth release moved a file after a backup, and its copy was purged. After an upgrade and a restore, the original is back | That client noted nothing when the copy ended, so the copy passes for one that the restore lost | The repeated purge would have to take the original, which the order does not name |

- **Marked tests:** `issues/purges-and-moves`.
