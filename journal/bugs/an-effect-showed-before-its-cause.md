# A save whose answer was lost hid the revisions after it

- **Found by:** `TestEveryPromiseSurvivesEveryEvent`, in one full test run of four: a connected device showed revision 54, but not 48 of another file. That run's records were not kept, so the match is by kind and by time: its folder was about that long as devices came back from 3 s offline and from a power cut.
- **Cause:** A device's save was committed, and the reply was lost with the connection or the power. A colleague then edited that file, and wrote a marker. On its return the device read all three in the log, but its op stayed queued until it had been sent again and answered. A file with a queued op follows nothing, so the marker showed beside the old save. The three suspects among recent changes were innocent.
- **Fix:** The log answers an op (`outbox.Queue.Logged`). A reply now matters only for an op that made no revision.
- **Test:** `TestAChangeThatTheLogHoldsHidesNoLaterRevisionWhileItIsUnanswered`: 14 of its 28 cases failed before.

## Every way to that record

| Way | Verdict |
|---|---|
| An op that is in the log, and unanswered | The cause |
| An op that the device has yet to read in the log | The promise's stated assumption. The checker excused it for 3 s after the commit, which an outage outlasts |
| A snapshot, or taking up a backlog on connecting | Lookups wait for both |
| Content that overtakes a download, or a file that goes back | The first changes no name, size or time. The second happens only offline |
| The link drops and returns between the probe's two looks at it | Possible only if one lookup spans an outage's grace and a handshake. Left |

## The checker

Its 3 s also hid this fault whenever the answer was merely late. It now excuses a device's own change exactly until that device has read it in the log.
A device also kept one probe waiting and dropped the rest, which lost nearly all of those in a catch-up. It keeps 64.

With 24 devices in one folder, 90 saves a second, 200 ms round trips and five outages of 3 s, one run each: the old probe saw nothing, the new one saw three violations that the old checker reports too, and with the fix there were none.

## Left

An op that follows one of the same file which made no revision, such as a deletion that lost, still waits for its reply. So does one that only a snapshot shows.
