# With `*.lock` ignored, some git branches never synced

**Found by** a model testing the client with everyday commands.

**How it showed.** After `git checkout -b fix-old`, a colleague had the new `HEAD` and no such branch. `status` listed the branch as once ignored.

**Cause.** git saves `NAME` by renaming `NAME.lock`. That looked like an ignored file being moved to a backup's name, or to a temporary one such as `staging`.

**Fix.** A rename that only takes `.lock` off a matching file's name is a save, and the file is judged afresh. Counting `.lock` as temporary everywhere would have freed backups of an ignored `yarn.lock`.

**Cost.** None known.

**Test.** `TestEveryBranchSyncsThoughLocksAreIgnored`, `TestWhichRenamesFree`.
