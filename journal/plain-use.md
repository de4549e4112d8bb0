# Wrong results in plain use, item by item

A round of testing at `290fff5c` listed what plain use and default settings still got wrong. A model that had written none of the fixes went through that list against the code.
"Script" is a tester's own, which failed at `290fff5c`, and is not in this repository.
All twelve passed at `170a0e83`, once each, and [healthy work was counted again](healthy-work.md#again-after-the-last-fixes). The first two rows' tests passed 6 and 5 times at a load of 600. Of the other tests we checked that they exist, and left their running to CI.

| Item | Tests | State |
|---|---|---|
| After a restore, edits on demand were not sent again | `TestAFruitlessSearchCostsNoEditWhoseBlocksAMemberHas`, `issues/resending-after-a-restore` | [Fixed](bugs/one-search-stood-for-a-borrowed-block.md) |
| A count let a script replace an edit | `TestACountLetsNoScriptReplaceAnEditOfWhatItWrote`, `issues/counted-files` | [Fixed](bugs/a-count-let-a-script-replace-an-edit.md). A count through a pipe is open |
| An open waits through an outage | `TestAReadOnDemandWaitsOutAnOutage`, script | Fixed, for 70 s |
| A save after a failed read is held | `TestWhatAProgramSavesWithoutAFileThatItCouldNotReadIsHeld` | [Fixed](bugs/a-frame-was-rendered-without-its-texture.md), but a batch's outputs and an edit in place are only marked |
| A host is one zone, and `cluster status` tells | `TestAHostIsOneZoneUnlessThePlanSaysOtherwise`, `TestSharedZonesAreTold`, script | [Fixed](bugs/servers-of-one-host-counted-as-apart.md) for new servers. Two names for one machine are only reported |
| A container's database left in mid-transaction | `TestADatabaseInMidTransactionIsHeldFromAContainersOwnDisk`, script | [Fixed](bugs/a-containers-database-left-in-mid-transaction.md), but not from FUSE |
| A link passed for a file after a crash | `TestALinkPassesForNoFileWhileItsClientIsDown`, script | [Fixed](bugs/a-crash-passed-a-link-off-as-a-file.md) |
| A rewound source had its old time | `TestARewoundFileIsNewerThanWhatItReplaces`, script | [Fixed](bugs/a-rewound-source-looked-old-to-make.md). A colleague's offline save is open |
| A lone writer conflicted with itself | `TestAProgramsOwnAppendLeavesItCurrentOnAnOldDisk`, script | [Fixed](bugs/an-append-left-its-writer-behind.md) |
| A revision was dated before its parent | `TestACommitThatWasPassedIsNotDatedBeforeItsParent`, script | [Fixed](bugs/a-revision-was-dated-before-its-parent.md) |
| A slow gateway kept its readers | `TestASlowGatewayIsLeftThoughTheOtherCouldNotBeHadAtFirst`, two scripts | [Fixed](bugs/a-second-opinion-was-spent-unheard.md), unless the next gateway turns slow at once |
| Vouch's keys and tokens synced | `TestVouchsOwnKeysAndTokensStayOnTheirDevice`, script | [Fixed](bugs/own-keys-and-tokens-synced.md), unless compressed or deep in a large file |
| A crash ended a pause | `TestAPauseEndsOnlyWithTheMachineUnlessItPersists`, script | [Fixed](bugs/a-crash-ended-a-pause.md) |
| Copies hid a mass deletion, from the alarm and the brake | `TestAFewCopiesHideNoMassDeletion`, `TestARecountLeavesOutOnlyWhatIsKeptElsewhere` | [Fixed](bugs/a-few-copies-hid-a-mass-deletion.md) |
| An approved deletion raised a lasting alarm | `TestAnApprovalIsRememberedThroughALaterStop` | Fixed |
| The console went by old names | `TestTheConsoleFollowsNoNameThatHasPassedOn`, in a browser | [Fixed](bugs/the-console-went-by-old-names.md) |
| Its seven smaller slips | `TestTheConsoleTakesWhatPeopleTypeAndClick`, in a browser | Fixed |
| A deleted folder filled its devices; `vouch forget` | `TestALostFoldersFilesCountAgainstNoBudget`, `TestALostFolderCanBeForgottenAndComeBack`, script | [Fixed](bugs/a-deleted-folder-filled-its-devices.md) |
| Entra's claims | `TestEntrasOwnAccountsSignInByTheNamesThatItGaveThem` | [Fixed](bugs/entras-first-sign-ins-were-refused.md), against a mock |
| A gateway's memory under a cgroup, and MPTCP | `TestTheTightestCgroupAboveAProcessSizesIt`, `TestListenersUsePlainTCP` | [Fixed](bugs/a-gateway-ignored-its-cgroup.md) |
| The changelog's step for `activity --until` | | It is there |
| A user's healthy pipelines were marked, and `doctor` was silent | `TestAClientThatIsLentTheConnectorTellsQuickPipelinesApart`, `TestDoctorSaysWhenTheClientCannotHearHowProgramsEnd` | [Fixed](bugs/an-ordinary-users-pipelines-are-marked.md) with the package, but not on Linux 6.1. Otherwise only `doctor` is |

## Lost work

| Row | Outcome |
|---|---|
| A restart between a swap and its deletion | [Fixed](bugs/a-directory-swap-erased-an-edit.md#across-a-restart) |
| A moved tree with names on demand | [Fixed](bugs/a-moved-tree-lost-what-had-been-read.md), as far as any bytes exist |
| Two flipped bits in a small save | [Fixed](bugs/one-flipped-bit-cost-a-save.md). Three were [tried](bugs/one-flipped-bit-cost-a-save.md#three-bits) |
| A move onto an equal file | [Fixed for a shutdown](bugs/a-move-onto-an-equal-file-was-lost.md#across-a-restart-of-the-machine), and open for a power cut |
| Twins that have both moved | [Tried](bugs/a-copied-states-deletion-beat-its-twins-move.md#when-both-have-moved), and open |
| A machine with two names | [Reported, with three rules weighed](bugs/servers-of-one-host-counted-as-apart.md). We found no fourth |

## Other rows that take only plain use

These stay open, by reading and with no new try. Each is one half of two histories that make the same calls, so a rule for it would hold, mark or undo the other, which is the commoner.

| Open | Its healthy twin |
|---|---|
| A bare `rm` after a search | A worker that finds its job at the second look |
| `rm -r site; mv site.new site`, by separate commands | A deletion after any backup |
| An empty file from a program that fails before it writes | Its lock file |
| `$(cat f \| wc -l)` | `$(cat f \| sort)` |
| An offline save that is older than a build | Any file whose time is meant to sync |

The stalls that a restart causes are [the kernel's](kept-connection.md#left): a working directory stays in the detached mount.
