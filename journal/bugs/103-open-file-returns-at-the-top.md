# An open file's save came back at the top of the folder

- **Who found it:** models testing names and everyday use.
- **How it showed:** a colleague deleted the directory of a file that was open for writing. Its save appeared at the top, perhaps as the conflict copy of an unrelated file.
- **Cause:** `adoptOrphan` needs a local name, fell back on the top, and also told the servers that place.
- **Fix:** the op names the old place, whose directories the shard brings back. The file waits at the top, on that device alone, until the save is acknowledged.
- **Cost:** none.
- **Test:** `TestAnOpenFileComesBackWithItsDirectories`.
