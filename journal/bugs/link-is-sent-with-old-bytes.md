# A new hard link was first sent with bytes that it had never held

- **Found by:** A model testing the core.
- **Showed as:** `echo new >B; ln B N` gave `N` two revisions, the first with what `B` had before. That one could merge with a colleague's copy, and the second then replaced it.
- **Cause:** The save was closed but still awaited its program's fate, so the link took the last finished save and the draft on top of it.
- **Fix:** Under any draft, the last save is only a beginning for the new name, as it already was under a held one.
- **Cost:** A link to a file that is being written leaves when that save does.
- **Test:** `TestANewLinkIsNotSentWithBytesThatItNeverHeld`.
