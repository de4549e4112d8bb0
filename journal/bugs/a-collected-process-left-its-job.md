# A process that was being collected left its job

- **Who found it:** CI, once, in `TestACountLetsNoScriptReplaceAnEditOfWhatItWrote`. A loop of 400 such files showed it about once in each run under load.
- **How it showed:** after `echo one | sort >f`, a colleague's edit and `n=$(wc -l f)`, the script replaced that edit with no copy and no mark.
- **Cause:** a save is judged just as its program ends. While a parent collects a process, `/proc/PID/stat` still reads, but gives the parent 0, and the group and session -1, which was parsed as 1. That replaced what was known, so `sort` was in no script's job, and its shell was not recorded as having written the text.
- **Fix:** such a line, which has no threads, counts as a process that has gone. That holds for every rule that goes by a parent, group or session.
- **Wrong guess:** that a starved shell had not come to read its pipe in time. A trace showed that it always had.
- **Test:** `TestAProcessThatIsBeingCollectedCountsAsGone`.
