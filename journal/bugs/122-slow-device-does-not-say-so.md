# A slow device fell behind, and `status` did not say so

**Who found it.** Runs of the simulated fleet, and a model reading their journal.

**How it showed.** A device short of link or processor showed others' changes up to a minute late, with no problem in `status`. That is the promise's one excuse, and only if the device says it.

**Cause.** Nothing turned what the device knew of its own backlog into words.

**Fix.** `status` says how far behind the device is, and why, once news has waited 10 s to be taken in, or a file has waited as long on a link that has proved narrow or is limited.

A device that fetched a long log or its list of files, page by page, had no such backlog, and still said nothing. It now says that it is catching up once that has gone on for 10 s.
The first attempt kept this in the link, where an empty last page left it set for good; it is now a note of the last page, which lapses. Showing news ahead of the backlog was rejected, since a folder's changes must show in order.

**What is left.** At twice the studio's peak, saves were acknowledged and then 43 s late, because the *devices* were saturated. They would now say so. That fleet was not run again, and
commits are still not held back for a few slow devices, by design.

**Cost.** None.

**Tests.** `TestADeviceThatIsItselfTooSlowSaysSo`, `TestADeviceThatCatchesUpForLongSaysSo` and `TestADeviceThatListsItsFilesForLongSaysSo` (`device/syncer`).
