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

**Open,** in `issues/copies-of-ignored-files`: a slow or interrupted rewrite through an ordinary name, and `restore -r` at an ignored one. A copier that takes over a minute is marked in its test.
A lost index still forgets carried rules, and deleted ones that match no file on the disk.
