# A program that could not read a file replaced it with what it had made without it

- **Who found it:** a model testing everyday use.
- **How it showed:** offline, a program got `EIO` from a file on demand, began with an empty list, and saved. That replaced the colleague's content with no conflict copy. So did `"$(cat log)"`, and vim's `:w!`.
- **Cause:** an open counts as reading, since reads from the kernel's cache are not heard of. Nothing took that back.
- **Fix:** a read that fails leaves its program stale, and a shell that takes in its output. If the content is this device's own, it counts as a colleague's from then on, for all but those who could replace it. A patch in place still goes through.
- **What failed:** sparing a program that had read the file before this open. Vim opens it once before the open that reads, and passed for one.
- **Cost:** a program that has the text, and fails to read it again, as for a backup, makes a conflict copy. So does one that reads on through the same descriptor after connecting, until it opens the file again.
- **Test:** `TestAProgramThatCouldNotReadAFileDoesNotReplaceIt`.

**What the fix broke.** A model testing it showed that the device's own content then counts as a colleague's for every program that has exited too, so `mv f.orig f` makes a conflict copy for one person alone.
Only running programs were spared. The file's remembered readers now are too (`TestOnesOwnBackupGoesBackThoughAnotherProgramCouldNotReadTheFile`).
