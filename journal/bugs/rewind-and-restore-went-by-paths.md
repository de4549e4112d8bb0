# A rewind and a restore went by paths

- **Found by:** A tester (a model), on the real programs. Each row's script is its test.

| Script | Cause | Fix |
|---|---|---|
| `rewind-misses-moved-files-once-a-parent-is-renamed` | Present and former paths were compared with one string | The path names each directory that has it now or had it then, and files are tested for being below those by id, in both trees |
| `restore-refuses-a-tree-that-held-an-ignored-file` | The command asked the mount, where a deleted directory stays for its ignored files | It goes by the servers' plan |
