# Restoring from quarantine destroyed what had been saved since

- **Found by:** A model testing the client with real programs.
- **Showed as:** After a torn save, a week's work on an ignored file was replaced by `vouch quarantine restore`, and was then nowhere. A colleague's later save was replaced without a word.
- **Cause:** The command renamed the item over its old name, as a program that had never known the file.
- **Rejected:** Refusing whenever the file has changed since. The repair that follows a quarantine is such a change, and a restore is meant to undo it.
- **Fix:** It asks for `--to` if the name holds a file that does not sync, or a colleague's revision that was committed after the item was set aside. It names an earlier one that it replaces.
- **First wrong:** The author and time were read from the index, which keeps neither for a settled file. The test passed until it restarted the client. They are now asked of the servers.
  A model reading that fix got a refusal after a mere chmod, and offline after a restore of the servers. The revision that wrote the content now counts, and offline the file's own time.
- **Left:** A file that a colleague has since moved to that name, or offline one with an old time, is replaced, though the command names it. That has no test.
- **Cost:** An ignored file's item needs `--to` while that file exists. The comparison is of a server's clock with the device's; when that errs, the colleague is still named.
- **Test:** `TestQuarantineRestoresOverNothingThatWouldBeLostOrMissed`.
