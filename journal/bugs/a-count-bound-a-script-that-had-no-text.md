# A count bound a script that had none of the text

- **Who found it:** a model that tested [the fix for counts](a-count-of-lines-passed-for-a-reading.md), which caused it.
- **How it showed:** a script ran `$(wc -l <f)` before and after a colleague's save. Its deletion of the file was then undone, and its rewrite was a conflict copy.
- **Cause:** the first count was recorded as a reading of the text, and a count brings no holder of the text up to date.
- **Fix:** each shell is known to have only counted a file, until it or any command of its takes the text. Its fork opens the file before it becomes `wc`, so that is settled at the first read.
- **What failed:** a flag in the record. A tester found that it stayed through `sort f >g`, so `mv g f` replaced a colleague's edit. It also changed the stored records, which two tests of restarts caught.
- **Rejected:** recording nothing for a count, which lets `[ $n = 0 ] && rm f` delete a later save. And a mark in place of the conflict copy, for holders of old text too.
- **Cost:** `$(command <f)` reads past the kernel's cache. Each open is noted for the shells above its program, for 16,384 paths each. A restart of the client forgets that, and a count then does nothing.
- **Tests:** `TestACountBringsUpToDateOnlyAShellThatHasNoText`, `TestAScriptThatOnlyCountsAFileActsOnItsLatestCount`.
