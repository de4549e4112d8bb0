# A restore repeated an order to discard

- **Found by:** A model testing the operator's tools.
- **How it showed:** A backup was taken between `device discard` and the device obeying. After the restore the device discarded all its later work.
- **Cause:** The order is a state of the brake, and was restored with it.
- **Fix:** A restored order lapses at the device's next commit, and the count stands. If the work that was meant comes after all, the brake judges it again.
- **What failed:** Turning it back into a stop. That held a healthy device's work until a person approved it.
- **Test:** `TestARestoreRepeatsNoOrderToDiscard`.
