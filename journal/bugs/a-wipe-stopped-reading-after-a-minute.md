# A wipe stopped reading after a minute

- **Found by:** a model, reading [the earlier fix](wipe-deletes-the-last-copy-of-a-block-that-rotted-unnoticed.md).
- **How it showed:** a wipe deleted a file whose every copy on the servers had rotted, if one minute's reading had not reached it. So it did if the connection broke, or the client restarted, in that minute.
- **Cause:** the proof was stored before the reading, and a question that got no answer counted as a good one.
- **Fix:** a file with bytes on the device goes only once its blocks have been read. The stored proof says up to which id that is so. Each attempt reads for a minute, removes those files and reports that others remain.
  Files on demand are not read, since the device has nothing of them to lose.
- **Wrong guess:** that one must choose between the thief's time and the last copy. Removing in steps gives the thief only what has yet to be read.
- **Cost:** a laptop has to stay connected until the servers have read what it stores.
- **Test:** `TestAWipeRemovesNoFileWhoseBlocksTheServersHaveNotRead`.
