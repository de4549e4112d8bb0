# The new rules for ignored files got in the way of ordinary work

**Found by** a model testing that round's fixes.

**How it showed.** With `*.csv` added after `f.csv` synced, `mv f.csv f.csv.bak; sed … f.csv.bak > f.csv` deleted it for others in silence. `cp build/app out/app-2` was kept back. `ln -f build/app bin/app` was undone, and left a conflict copy.

**Cause.** A move counted as a deletion. A numbered name counted as a working copy in any directory. A private link over a synced file was treated as a mistaken save.

**Fix.** A file that was only moved away is continued by what takes its name if it has been read since, or if a shell makes the new file. Whenever an ignored file does end a synced one, `status` says so. Only `NAME.123` beside the ignored file is a working copy. A private link keeps the place that it was given, and the synced file is deleted for others. One program's link and unlink is a rename.

**What else was considered.** Freeing a link whenever the ignored name is deleted. `ln .env x; rm .env` would then publish the secret, so a link and an unlink by two programs still wait for `vouch accept`.

**Cost.** It left two routes open, which were taken up later: [a shell's new file](061-rule-comes-too-late.md), and [an archive](secret-ahead-of-its-rules.md).

**Tests.** `TestAMatchingFileThatIsEditedThroughABackupGoesOnSyncing`, `TestTheTemporaryFileOfARewriteStays`, `TestALinkOverASyncedFileKeepsItsPlace`, `TestOneProgramsLinkAndUnlinkIsAMove`.

## A count with everyday programs

Short jobs of 25 programs ran beside an ignored `.env`, ignored directories and a held file: make, git, hg, svn, vim, sed, patch, tar, zip, zstd, rsync, cp, flake8, shellcheck, Python, pip, npm, cargo, go, javac,
sqlite3, dpkg-deb, jq, bash and wget. As root they made 3,213 revisions, and five files stayed back. As an ordinary user, without cargo, three of 3,200 did.

| Rule | Good saves kept back | Now |
|---|---|---|
| A failing exit | 1: `jq -e` | Its 1 is an answer |
| wget sleeps and has not dated the file | 2, both with `--wait` | Left: it looks like a retry |
| A link to an ignored file | 1: `ln target/debug/app .` | As decided |
| A backup by a program that has read an ignored file | 1: `store.bak`, from Python's `shelve` after `.env` | Left: it looks like an editor's |
| Made from a held file, a copied database, an ignored link, a mistyped command, rules in a draft | 0 | |

`TestEverydayProgramsSyncUnaided` keeps 16 of the jobs.
