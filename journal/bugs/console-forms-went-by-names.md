# The console's forms went by names, and some pages misled

**Found by** a model tester, in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| An old page deleted a new folder of the same name, or made a group again for its token | Only some forms carried an id, each in its own way | Each form lists what it showed, and one handler checks that before any action |
| A reload made another farm token, or voided a device's | A token is shown in the answer to the POST itself | The same handler takes such a form once |
| "New device" took another person's device name, and with it the chance to wipe it | Adding a revoked name is allowed | The console takes only a free name, or that person's unused invitation |
| A viewer saw no held files, nor whether a rewind was made | The text was inside forms, which were hidden whole | Only their controls are hidden |
| "Remove" left access through a group, unsaid | It bypassed the command's check | It shares that |
| History showed an unrelated file | All up to a directory with the folder's name was dropped | Only for a path from the top. Any other is searched for |
| Sites showed 0 for an unknown | Silent gateways counted as empty | It says "unknown" |
| A change that showed an error was made later | No answer read like a refusal | The page says that it may still be made |
| A viewer's previews pushed out an administrator's. Going back showed a fresh preview as if it were the old | One cache, and a plan for each load | A cache for each role, and a preview has its own address |

**Options.** Ids in every command of the control group would close the instant between the check and the change, but need each server upgraded first. The pages that caused harm were minutes old.

**Tests.** `TestAFormReachesOnlyWhatItsPageShowed`, `TestAViewerSeesWhatIsSoAndSpoilsNoPreview`. A test of rewinds had demanded that a name with a trailing space be refused. It now demands that of an unknown name.
