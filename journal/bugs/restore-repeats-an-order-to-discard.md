# A restore repeated an order to discard

- **Found by:** A model testing the operator's tools.
- **How it showed:** A backup was taken between `device discard` and the device obeying. After the restore the device discarded all its later work.
- **Cause:** The order is a state of the brake, and was restored with it.
- **Fix:** A restore turns it back into a stop, which a person decides again.
- **Cost:** That device waits for `approve` or `discard`, even if it had obeyed.
- **Test:** `TestARestoreRepeatsNoOrderToDiscard`.
