# Making a backup passed for putting one back

- **Who found it:** the fault campaign's seed 150004546.
- **How it showed:** after a device had lost what its programs had read, two of them saved one file in turn by moving it away. The second save became a conflict copy, with no colleague at work.
- **Cause:** a program that moves unread bytes to a name on which it is stale is taken to be giving up a save, and those bytes then count as a colleague's.
  This one was stale on the old `.bak`, so its move of the document there made it stale on the document.
- **Fix:** a move to a backup's name puts nothing back. It is still judged as any move over that name is.
- **Test:** `TestHealthyWorkMakesNoFalseConflict`. Its other seed, 150000244, had stopped failing before this, after staleness began to go by the device. It was never traced.
