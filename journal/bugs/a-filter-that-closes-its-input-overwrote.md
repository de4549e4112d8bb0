# A filter that closes its input before it writes overwrote a colleague

- **Who found it:** a model testing the "last whole revision" file. It holds for any old copy.
- **How it showed:** `cp f x`, a colleague's save, and then `cat x | tr a b > f` replaced that save with no conflict copy. With `sed` or `sort` for `tr` there was one.
- **Cause:** a writer works for its pipeline's reader only if its input is a pipe, which is looked at as it writes. `tr` closes its input first, and writes a short output as it exits.
- **Fix:** a closed input counts as one that may have been a pipe.
- **What was rejected:** looking when the shell empties the file. The reader may not have read by then, so every overwrite would have to look.
- **Cost:** in a script that has piped an older revision, such a filter makes a conflict copy even if its input was another.
- **Test:** `TestTextThatPassesThroughAPipeOrAFileBesideOverwritesNothingUnread`, "by one that closes".
