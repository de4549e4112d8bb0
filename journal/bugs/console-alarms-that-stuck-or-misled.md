# The console's alarms stuck, or misled

**Found by** a model tester, in a browser.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A brake's alarm could not be ended once its device had lost the folder. After a deletion its buttons reached a new folder of that name | Only a revocation counted as the end of a device's sending, and the form had a name alone | A device that may not write there is treated as a revoked one is. A deleted folder's stops are left out until it returns, and the form carries its id | `TestAStopCanBeClearedOnceItsDeviceHasLostTheFolder` |
| "Braked in" and "has discarded the rest" stood beside a folder where neither had happened | Harm that led up to a stop elsewhere had the same record as a discarded stop | The record says which it is (shard format 7), and the page after a rewind names the folder | `TestHarmInAnotherFolderIsNotShownAsAStop` |
| Two damaged files made a device sick | Each mended block was an incident, and so was a tail that had grown | All that is mended in one file is one, until a check of it ends or a block fails again | `TestADamagedFileCountsOnce` |
| The first page stayed green for 7 s after two metadata servers died | It showed the last survey while the next waited for them | Once the next is late, the page is no longer green, and says why | `TestTheFirstPageIsNotGreenWhileItsSurveyWaitsForDeadServers` |

**Cost.** A survey asks for the grants of each stopped device, and for each such folder by name. Metadata servers, whose metrics rest on a survey, may now ask that too.
