# Copies of ignored files left, and rules were forgotten

**Found by** models testing access, public reports and the journal's own admissions.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `.ssh (1)` and `id_rsa.1` synced | Directories were matched exactly | Marks of copies, backups and dates are taken off | `TestCopiesOfWhatStaysStayToo` |
| `rsync --delay-updates` sent `.~tmp~/database.yml` | The rule named the final path | A file there is also judged as if beside that directory. Any hidden, temporary name was too wide: `/*.html` kept `.tmpl/index.html` | The same |
| A key left when `tar` brought its rule after 12 s | The wait ended after 8 s | A name that sounds private waits for the copier's end, for up to a minute. Letting later changes pass it broke promise 7, and no limit would stall a long import | `TestAFileThatSoundsPrivateAwaitsItsCopiersEnd` |
| A file that awaited rules left by a link, or with its renamed directory | Only its last path was judged | The paths that it comes from are stored and judged | `TestAWaitingFileStaysIfItCameFromWhereTheRulesKeepIt` |
| After a lost index, deleted rules kept back no new name | They only explained files that were there | They become the directory's former rules | `TestALostIndexRemembersDeletedRulesForNewNames` |
| A UTF-8 rule between UTF-16 ones was dropped | Only the end was searched | Such lines are found anywhere | `TestRulesBetweenLinesOfUTF16Apply` |
| `grep -v OLD .env > new; ...; mv new .env` sent `new` if the client restarted in between | A stop queued all that waited | Such a file is not queued, and after any start a new file that was waiting waits 2 s more | `TestARewriteOfAnIgnoredFileOutlastsARestart` |
| `restore -r` moved an ignored file aside, and what was then written to its name synced | It did not look | It refuses | `restore-turns-an-ignored-name-into-a-shared-one` |

**Open,** in `issues/copies-of-ignored-files`: a rewrite through an ordinary name that takes over 2 s. Its healthy twin is any result of a script that has read `.env`, so a longer wait delays those and all behind them. A copier that takes over a minute is marked in its test.
A lost index still forgets carried rules, and deleted ones that match no file on the disk.
