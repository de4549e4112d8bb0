# Two swaps of names lost a file's content

- **Who found it:** the checker of a model that recorded clients.
- **How it showed:** a program swapped two pairs of names by renames alone. One file's text ended only in history.
- **Cause:** the first swap made a needless conflict copy ([swaps](106-swap-makes-a-conflict-copy.md)). The next file moved to that name passed for a later save of the same document, and continued the copy. A program that really is stale could do the same, or move its last save aside to keep it and then save anew.
- **Fix:** a file that has synced under an ordinary name continues a copy only if it was begun after the program's last save there. A stale program's plain move of the file ends its copy.
- **Cost:** one more conflict copy in those cases.
- **Test:** `TestAStaleProgramsMovesReplaceNoneOfItsOwnFiles`.
