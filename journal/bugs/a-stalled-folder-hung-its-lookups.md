# A snapshot that could not be applied hung its folder's lookups

**Found by** a tester, a model, as a crowded device that never synced after a restore. The full test run then found its script in `stat` for over an hour.

**Cause.** A file that a restore had lost had to be in quarantine before the snapshot went on. With no room for a copy, and a second name on its body, that failed at every try. Each try counted as progress, and since `6f473b65` lookups wait while a snapshot progresses.

**Fix.** No trouble with quarantine fails a snapshot: the save becomes a remembered errand, which keeps its body and tries until it is there. An errand with no room for a copy links the body once only errands use it. A try that failed is no progress. A lookup's wait still ends after a minute.

**Cost.** While another name has those bytes and no copy fits, `status` says so and `vouch wait` waits. Everything else syncs.

**Test.** `TestLostWorkWithTwoNamesKeepsNoCrowdedDeviceFromItsSnapshot`, and `conceded/crowded-device-stalls-after-a-restore-on-a-linked-file`.
