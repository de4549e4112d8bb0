# One server's wrong clock made a rewind pick the wrong moment

- **Found by:** A model reading the manual's limits.
- **How it showed:** With one revision stamped a day ahead, a rewind to a later moment undid good work from before it.
- **Cause:** A rewind bisects the log by time. A server compared its clock with the others' only every two seconds, so a step, or a wrong clock at start, reached the log until then.
- **Fix:** A server keeps its last checked reading beside the monotonic clock. A reading that has stepped by over two minutes is checked with the majority before it is used, and the step is undone if they do not confirm it. The first commit after a start waits for a check too.
- **Rejected:** Mending it in the search. One stamp out of order may be too late, or its neighbours too early, and the log cannot say which. Never letting a stamp go back would spread one step ahead over the whole day.
- **Cost:** One round trip, or up to a second if clocks disagree and a server is silent, on the first commit after a start or a step. Stamps already in a log stay, and a majority whose clocks step together is believed.
- **Test:** `TestNoRevisionHasTheTimeOfOneWrongClock` (meta). It replaces one that waited for the correction, and one that fed a wrong stamp straight to a shard.
