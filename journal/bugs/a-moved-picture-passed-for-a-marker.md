# A moved picture passed for a marker

- **Who found it:** a model that tested the fix for markers that are renames, which caused it.
- **How it showed:** a job with a held file moved a small, whole PNG, and that was marked.
- **Cause:** a renamed file was judged by its size and name, and a saved one by its format too.
- **Fix:** both are judged by their bytes, if those are here.
- **Cost:** while a file is held, the rename of one of up to 64 KiB checks its format.
- **Test:** `TestAWholePictureIsNoMarkerThoughAJobWithAHeldFileMovesIt`.
