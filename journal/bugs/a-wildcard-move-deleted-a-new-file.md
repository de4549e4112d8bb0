# A move by wildcard deleted a colleague's new file

- **Found by:** a model, by reading. It then showed on the real programs.
- **How it showed:** `cp -r DIR/* ../other`, a colleague added a file, and `rm -r DIR/*` deleted it.
- **Cause:** a deletion ended a move only if its program was given the directory. And a shell that had just become `rm` was still taken for the shell, which is given nothing.
- **Fix:** it is enough that the program was given a name in that directory which has a copy, also at the top of a folder. A shell is looked at again.
- **Cost:** `rm copied new`, typed out, brings `new` back once if a colleague added it since the copy.
- **Test:** `wildcard-move-deletes-a-colleagues-new-file`.
