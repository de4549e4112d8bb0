# `hg status` elsewhere made the author's next commit leave out her last

- **Who found it:** a model testing everyday programs saw needless conflict copies. The rest showed when that was followed up.
- **How it showed:** a colleague only ran `hg status`. The author's `dirstate` became a conflict copy, and her next commit began a new head without the file that she had added.
  Two people's `hg status` also left a conflict copy of `.hg/wlock`.
- **Cause:** as with [git](100-git-status-reverts-a-commit.md), a command that only reports rewrites the record of files' times, and that won the race.
- **Fix:** Mercurial makes that rewrite only if it gets `wlock`, and compares contents without it. Its reporting commands are refused that name where another device has written the `dirstate`.
- **What was rejected:** git's nameless rewrite. It leaves the lock to race, and the second format of `dirstate` is two files. Refusing the lock to the only author too, who would compare files again for good.
- **What is left:** the only author's `hg status` can still race a colleague's first commit, which gives a conflict copy. So can a command under an alias, or started as `python hg`.
- **Cost:** there, `hg status` compares each file whose time has changed until another command writes the `dirstate`.
- **Also tried, by two devices at once, with no conflict copy:** the reporting commands of git, Subversion and Fossil, `make`, `cargo build`, `npm install`, a SQLite reader and vim.
  `ctags` and Python's `__pycache__` gave one when both made the file at once: the bytes differed, so that is a collision like any other.
- **Test:** `TestHgStatusDoesNotBeatAColleaguesCommit`.
