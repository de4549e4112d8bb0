# The brake's buttons named no stop

- **Found by:** a model, reading the fix that [gave other buttons their tags](a-button-acted-on-what-it-had-not-named.md).
- **How it showed:** if one stop ended and another began between two looks of the notifier, "Send them" approved the second, which nobody had seen.
- **Cause:** a stop was known by its folder alone.
- **Fix:** its tag is a sum of the folder and of the first change that waits, so it lasts while work goes on behind that. `approve` and `discard --undo` take `--if`.
- **Test:** `TestTheBrakesButtonsSettleOnlyTheStopThatTheyShowed`.
