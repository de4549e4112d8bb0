# A listing skipped a file among names that are not UTF-8

**Found by** a model testing the commands with odd input.

**How it showed.** With 788 photos named in Windows-1251, `ls` and `cp -a` saw 787.

**Cause.** Such names of one length differ in only 24 bits of their cookie, and a listing went on after the cookie, so the second of a tied pair was lost if a reply ended between them.

**Fix.** Each tied name but the last is given a cookie that stands for its exact key, so a listing goes on from that name, even if it has been deleted meanwhile, as by `rm -r`.

**What else was considered.** Keeping invalid bytes in the folded name changes stored keys, and only makes ties rarer. Giving the second name the next number skips it once the first is deleted.

**Cost.** A few bytes of memory for each tie that has been listed.

**Tests.** `TestAListingThatEndsBetweenTiedNamesGoesOn`.
