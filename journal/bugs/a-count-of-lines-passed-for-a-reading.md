# A count of lines passed for a reading

- **Who found it:** a model that tried the faults which the journal admits.
- **How it showed:** a script held a file's old text, ran `$(wc -l <f)` after a colleague's save, and wrote the old text over that in silence.
- **Cause:** any substituted command read for its shell.
- **Fix:** a row in the table of habits. A program that only summarises brings no holder of the text up to date.
- **Twin:** `$(cat f | wc -l)` opens and reads as `$(cat f | sort)` does.
- **Test:** `issues/unread-overwrites/read-for-another-purpose-excuses-old-text`.
- **Open:** so that twin still lets old text replace a colleague's edit: `TestACountThroughAPipeBringsNoScriptUpToDate`.
