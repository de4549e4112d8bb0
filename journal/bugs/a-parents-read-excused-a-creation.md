# A program that found no file replaced an arrival that its parent had read

**Who found it:** a model that looked at what the independent check's allowance for such creations still let through.

**How it showed:** an editor found no file, a colleague's arrived, the editor's parent read that, and the editor's save replaced it with no conflict copy.
Two devices and a Python script showed the same, and kept both files if the parent did not read.

**Cause:** a failed search bound a program only if nobody that it works for knew the file. A program's own read outweighs its ancestors', but its own search did not.

**Fix:** only the searcher, and those that work for it, can know better. The check now allows such a replacement only after a restart, a change of that name
on the same device, or in the tree of moving directories. On the old record that rule breaks once, at this save.

**Cost:** a worker that found no file, and is then handed its new content by its parent, gets a conflict copy unless it looks again.

**Tests:** `TestAParentsReadDoesNotSpeakForAChildThatFoundNoFile`, which failed before, and "a new file replaces one that arrived since its writer looked" in `TestDoctoredRecordsFail`.
