# `accept` of a mapped file left out its dirty pages

**Found by** a model testing a device's integrity.

**How it showed.** Colleagues got other bytes than every program here read.

**Cause.** Nothing asked the kernel for the pages.

**Fix.** `accept` has the kernel write them out first.

**Cost.** The file's cached pages are dropped.

**Test.** `TestAcceptTakesWhatWasStoredThroughAMapping`.
