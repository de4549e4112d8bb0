# A test's restore raced a finished call

- **How it showed:** once, the race detector failed `TestADeletionOutlastsARestoreThatLeftNothingToSendAndThenANewerOne`. It did not recur in 2,000 runs, before the fix or after.
- **Cause, from the detector's stacks:** the test's servers were replaced after a device's goroutine had read them and ended. Only a sleep lay between the two, and that orders nothing.
- **Fix:** every such restore first calls `synctest.Wait`, which does.
