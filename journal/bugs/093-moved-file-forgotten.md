# A program forgot a moved file once it touched the old name

- **Who found it:** a model that played random short programs against a colleague's save.
- **How it showed:** a colleague edited and renamed a file, and began another at its name. The editor opened that one, then saved the first under its new name, over the edit.
- **Cause:** records belonged to paths, so the newcomer's record evicted the one for the file that had left. Likewise, what a program knew by path alone did not follow its own move of the directory.
- **Fix:** a record whose path passes to another file stays under its file's id. A program's move of a directory carries its verdict on each file beneath.
- **Cost:** up to 16,384 more records for a program, the oldest dropped first. A directory's move by a program that knows any file reads up to 16,384 of its entries; it read none.
- **Test:** `TestAProgramKnowsAMovedFileAfterItUsesTheOldName`.
