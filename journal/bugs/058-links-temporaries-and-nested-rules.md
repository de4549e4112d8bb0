# An ignored file left by a link, a temporary file or a subdirectory's rules

**Found by** the manual, which admitted all three.

**How it showed.** `ln .env env-link`, `{ cat .env; echo x; } > rewrite.tmp; sleep 1; mv rewrite.tmp .env`, and a file matched by `app/.vouchignore` all reached colleagues.

**Cause.** A link was a new file. A working copy was known only by a name taken from the ignored one, or by `mkstemp`. Only the folder's own rules were read.

**Fix.**
- A link to an inode that has an ignored name and no synced one stays, also when it is renamed, or renamed over a synced file. A link from a temporary name is how some programs rename, and syncs.
- A file with a scratch name, or the ignored one's and a number, stays until it is renamed, if any of its writers has opened an ignored file, or another program of the same process group has opened one in that directory.
- Each directory can have rules, with the same care as the folder's: new files wait for them, and they outlast a gap. They only add to those above, so a directory that is copied in cannot publish what the folder ignores.

**What else was considered.** Holding every name that looks temporary. `staging.yml` and `index.tmpl` are real files, and Python opens ignored ones whenever it runs.

**Cost.** A file that is really called `tmp.csv`, and is written by such a program, waits for `vouch accept`. A rewrite through an ordinary name, as in `sed … .env > out; mv out .env`, is still a person's copy. A write through an ignored link to a synced file syncs, since the kernel does not say which name was opened. `TestRulesBelowTheTopAreSaidToHaveNoEffect` now covers `.vouchlocks` alone.

**Tests.** `TestALinkToAnIgnoredFileStays`, `TestAProgramThatRenamesByALinkStillSaves`, `TestTheTemporaryFileOfARewriteStays`, `TestRulesInASubdirectoryKeepFilesBack`, `TestNewFilesWaitForASubdirectorysRules`.
