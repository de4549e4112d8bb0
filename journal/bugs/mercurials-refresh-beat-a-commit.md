# Mercurial's refresh beat a colleague's commit

- **Who found it:** a model that tried the faults which the journal admits.
- **How it showed:** one person ran `hg status` offline, and a colleague's next commit left out her last one.
- **Cause:** the guard needed a known verb and a colleague's `dirstate`, so an alias, `python hg` and the repository's only author passed it.
- **Fix:** a `dirstate` with the same parents and files, which only adds times, is no save, whoever writes it. The guard stays for the second format, and past 16 MiB.
- **Cost:** a file that was only touched is compared again by each `hg status`, until the next commit.
- **Tests:** `TestWhichDirstatesOnlyRefresh` and `issues/unread-overwrites/hg-status-beats-a-colleagues-commit`.
