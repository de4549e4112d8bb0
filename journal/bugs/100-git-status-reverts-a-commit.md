# `git status` elsewhere made the author's next commit delete her files

- **Who found it:** a model testing everyday use.
- **How it showed:** a colleague only ran `git status`. The author's index became a conflict copy, and her next commit, made from the colleague's older one, undid her last.
- **Cause:** inodes and change times differ by device, so `git status` always rewrites the index, and that won the race.
- **Fix:** what git's reporting commands rename over another device's index is no save. It stays as a nameless inode, which only they are given for that name until the index changes. Any other program that reaches it through the kernel's cache gets `ESTALE`, and so the real one.
- **What failed:** refusing them `index.lock`, which they take only if they can. `git status; git diff-index --quiet HEAD` then called a clean tree dirty, as a model that tested the fix found.
- **What was rejected:** sending the refresh as a revision that yields. It would make the author's own index look dirty, and need a rule in the shard.
- **Cost:** up to 16 such inodes, and an uncached name for each.
- **Tests:** `TestGitStatusLeavesAColleaguesIndexAlone`, `TestGitStatusRefreshesAColleaguesIndexForScripts`.

## Racing pushes

- **How it showed:** after two pushes to a repository in the folder, the loser's `git pull --rebase` dropped her commit from her clone, and exited 0.
- **Cause:** git passes over the branch's conflict copy, whose name is no ref's, and takes the branch for one that was rewritten.
- **Fix:** on the device that made that copy, `git upload-pack` cannot open the branch, so the pull fails, and `vouch status` says what to do. Other devices fetch as before: their clones never had her commit as upstream.
- **What was rejected:** refusing only a rebase, which git decides later and from its settings. Giving the copy a branch's name keeps the commit in the repository, but still drops it from her branch in silence.
- **Cost:** that device cannot fetch the branch until a person has renamed or deleted the copy.
- **Test:** `TestTheLoserOfTwoPushesCannotPullUntilHerCommitIsSafe`.

A model testing the client found that a colleague's `git gc` ended that guard, since it moves the branch into `packed-refs`. That file is now refused too. The same test shows it.

## By the last author

**Open.** A device's own index is refreshed by a real save, which beats the commit of a colleague who is offline. That colleague's index becomes a conflict copy: `TestGitStatusByTheLastAuthorBeatsNoColleaguesCommit`.
Treating every refresh as no save takes one condition less. It was weighed and not built: git's plumbing, such as `apply --index`, would then find a stale index after `git status` in a repository that one person uses alone.
