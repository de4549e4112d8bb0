# `git status` elsewhere made the author's next commit delete her files

- **Who found it:** a model testing everyday use.
- **How it showed:** a colleague only ran `git status`. The author's index became a conflict copy, and her next commit, made from the colleague's older one, undid her last.
- **Cause:** inodes and change times differ by device, so `git status` always rewrites the index, and that won the race.
- **Fix:** git's reporting commands do not get `index.lock` beside an index that another device has written. They take that lock only if they can, as with `GIT_OPTIONAL_LOCKS=0`.
- **What is left:** after racing pushes to a repository in the folder, `git pull --rebase` drops the loser's commit from her clone. Git takes the branch for one that was rewritten. Vouch keeps both sides, as for any file, and cannot make git look at a conflict copy. The manual no longer says that it does.
- **Cost:** `git status` in a shared repository reads the working files each time, until a command such as `git add` refreshes the index. So `git status; git diff-index --quiet HEAD` calls a clean tree dirty, as a model that tested the fix found (`TestGitStatusRefreshesAColleaguesIndexForScripts`, marked). The fix stays, since the old bug lost commits.
- **Test:** `TestGitStatusLeavesAColleaguesIndexAlone`.
