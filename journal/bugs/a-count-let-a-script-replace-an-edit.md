# A count let a script replace an edit of what it wrote

- **Who found it:** a model that tested [the fix for scripts that only count](a-count-bound-a-script-that-had-no-text.md).
- **How it showed:** a script wrote `$v` to a file, a colleague added a line, and the script ran `$(wc -l <f)` and wrote `$v` again. There was no copy and no mark.
- **Cause:** a shell has not known a file that it only wrote, so it passed for one with none of the text, which a count brings up to date.
- **Fix:** a save that is not empty may leave its text with the shells of its job. Their first count then binds them to what they wrote, and later ones change nothing.
- **Rejected:** binding a shell at the write. Every script that rewrites a status file which a colleague writes too would get a conflict copy, where now it gets a mark.
- **Wrong first try:** a save is judged after its close, often between the open and the first read of the next command's count, which then cleared the note.
- **What a model tester then found:** `n=$(wc -l <f); cp f archive; rm f` was undone, so a command's reading now ends what a count of newer text began, under any name. And a write through `timeout`, or into a directory that was then renamed, was missed.
- **Cost:** a record for each path that a script has written, up to 16,384, in memory. After a restart of the client, a first count is a reading, as before.
- **Tests:** `TestACountLetsNoScriptReplaceAnEditOfWhatItWrote`, `issues/counted-files`.
