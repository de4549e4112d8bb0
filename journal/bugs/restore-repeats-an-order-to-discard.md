# A restore repeated an order to discard

- **Found by:** A model testing the operator's tools.
- **How it showed:** A backup was taken between `device discard` and the device obeying. After the restore the device discarded all its later work.
- **Cause:** The order is a state of the brake, and was restored with it.
- **Fix:** A restored order stands if the first change that its device sends was saved before the order was given, and otherwise ends.
- **What failed:** Turning it back into a stop held a healthy device's work until a person approved it. Letting it lapse and keeping the count was worse, as a second model showed: the count drains while the device is away, so the deletions and the ransom note that were to be discarded reached everyone.
- **Test:** `TestARestoredOrderToDiscardCoversOnlyEarlierWork`.
