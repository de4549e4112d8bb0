# A queued file's text left though it had been made private

**Found by** four models, in seven scripts.

| How it showed | Cause | Fix |
|---|---|---|
| In an outage or on a silent link, neither a rule nor a move stopped a file | Its commit was out, and the link kept trying it | The entry is recorded as withheld. Each try asks, and the ops are taken back when the commit returns |
| After `sort f >t; mv t f`, the text was in history as `t` | Only the living entry's ops were dropped | Entries that were made and deleted in the queue go too, if they share its bytes or its inode, or lay in its directory |
| A backup or hard link of the stopped file was published | The queue was matched by patterns alone | They stay, as if the rule had come first |
| New directories' names were in history | Only files were taken back | Directories go too, unless another op needs them |
| A colleague's rule could not be fetched for 30 s, and the file left when the servers returned | The wait was given up | The device waits for the log's head and for known rules however long they take |
| Blocks left early from a `mkdtemp` directory | Only the file's own name was looked at | Its directories' are too |

**The deletion still goes,** since an unanswered try may have arrived. It follows the last op that was tried.

**Rejected.** Dropping a file's ops as soon as it is renamed over another. That would take saves out of history where nothing is private.

**Cost.** Each try of a commit takes the core's lock. While a folder's rules cannot be fetched, a returning device's new files wait, with all that is behind them, as files saved after its return already did.

**Tests.** `TestAQueuedFileTakesItsKinWithIt`, `TestACommitThatIsOutIsWithdrawnOnceItsFileStays`, and `TestAQueueWaitsInOrderUntilNewRulesCanBeFetched`, which replaces one that required the wait to be given up.

## What a second reader found

The reversed test is stricter: it asks for the same order and the same files, and also that the secret stays. The first version of the fix had two faults of its own.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A returning device's queue stood still for good, in 3 of the crossed test's 60 seeds | Only a waiting new file had a conflict copy of the rules read. Giving up after 30 s had hidden that | The wait has them read itself. It leaves out rules that can be shown only after this device's own ops, which are fetched apart | `TestEveryFsyncedSaveOutlastsAnyMixOfFeaturesAndOrders` |
| A deleted file lost all its queued saves if one of them had the bytes of a stopped file | They were dropped with it | Those that no stopped file has go to quarantine | `TestARuleLosesNoSaveOfADeletedFileThatItDoesNotMatch` |
