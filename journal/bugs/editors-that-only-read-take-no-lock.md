# An editor that writes only as it saves takes no automatic lock (open)

- **Who found it:** the developers, who had admitted it.
- **How it shows:** two people edit a file that `.vouchlocks` lists, and the later save is a conflict copy. Nothing is lost.
- **Why it stays:** until it saves, such an editor has only opened, read and closed the file. So has a thumbnailer, a backup, or a render that goes on for hours.
  Locking at a read would let any of them refuse every colleague's save, and no close would say when to stop. An offline device cannot ask for a lock at all. No code was tried.
- **Test:** `TestAnEditorThatHasOnlyReadAListedFileKeepsOthersOut`, marked.
