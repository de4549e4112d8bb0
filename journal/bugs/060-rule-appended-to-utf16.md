# A rule appended to a UTF-16 `.vouchignore` was dropped

**Found by** a model testing the commands with odd input.

**How it showed.** After `echo secret.env >> .vouchignore` on a file that Windows had saved, `status` was clean and the secret synced.

**Cause.** Any bytes after the mark were decoded as UTF-16, so the rule became ideographs.

**Fix.** What follows the last Latin character of such a file is read as UTF-8 if it is valid as that, and has an odd length, ends a line or is a plain pattern. Any other odd length is an error. `.vouchlocks` is read by the same code.

**What else was considered.** Refusing the file, as the report proposed. The earlier rules would then stay, and the secret would leave beside a warning.

**Cost.** UTF-8 that is followed by more UTF-16 is noticed only if its length is odd.

**Tests.** `TestRulesAppendedToUTF16Apply`.

## A byte order mark in mid-file

`cat a b > .vouchignore`, of files that each begin with a mark, made the second's first rule match nothing. Any later mark now ends a line, which also covers a first file with no last newline.
UTF-16 of both byte orders is refused. `TestJoinedFilesKeepEveryRule`.
