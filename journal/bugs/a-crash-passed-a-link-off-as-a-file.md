# A crash passed a link off as a file

- **Who found it:** a tester, a model. It was a regression, from keeping containers' volumes mounted.
- **How it showed:** between a crash and the next client, `realpath -e latest` gave the link's own name, and `rm -f latest/DONE` removed nothing. Both exited with 0.
- **Cause:** the keeper confirms the names that the kernel has, and called all but directories regular files. The kernel believes a lookup's type.
- **Fix:** the record of names says which are links, in a field that names did not use, so either release reads the other's.
- **Test:** `TestALinkPassesForNoFileWhileItsClientIsDown`.
