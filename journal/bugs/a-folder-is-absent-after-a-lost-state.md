# A folder was absent after a lost state

- **Who found it:** the independent check, with the fresh seeds 9312, 9426, 9466 and 9472.
- **How it showed:** a device lost `store`, `drafts`, `files`, `index` and the witnesses, and kept its identity. Until it connected, its folder gave `ENOENT`. Just after it connected, the folder was empty, so programs made files that existed, and some of those saves were lost.
- **Cause:** names counted as unknown only while the index was in doubt, and an absent index on an empty disk was a new device's. There were three gaps, and any new device or new grant had them too:
  1. Before the first Welcome, the list of folders was empty.
  2. From a Welcome until the snapshot's first page, and after a snapshot that was cut short, a folder showed what it had so far.
  3. Offline, a listed file whose bytes had not come went back to having no name.
- **Rule now:** a name is absent only once the servers have listed its place to this index. A folder is `Unlisted` until its first snapshot is whole. Calls wait while that may help, and then get `EIO`. A file of that snapshot keeps its name offline, since the index cannot know what the name had before.
- **Tests:** `TestNoNameIsAbsentUntilTheServersHaveListedItsPlace`, `TestALookupWaitsForAFoldersFirstListOfFiles` and `TestAFileOfTheFirstListKeepsItsNameOffline` failed before. `TestAMemberOfNoFolderKnowsThatOffline` guards the opposite error.

## Options

| Option | Why not |
|---|---|
| Tell a lost state from a new one by what lies outside it: the notes, or the mount point's sign | Not built. A reboot or a new machine takes those too, and a new grant would still show empty |
| Rebuild every absent index, so that no device is new | Not built. Each first sync would keep its files on demand and then survey the disk, and would report a lost index |
| Answer for the names that a cut snapshot has brought | Not built. Nothing of it had shown, since lookups wait during a snapshot, and a part can have a marker without its data |

## What it took

- Patience was counted from a rebuild's last progress. For a folder granted an hour after the start that is long past, so it is counted from the grant too.
- Two tests wrote into a folder that had never been listed. One now lists it. `TestAFileThatWaitsForRulesAndLosesItsNameIsJudgedByThem` now holds back a colleague's rules instead, with the same assertions, and fails without `IsAboutToJudge`.

## A second cause: a download that had just ended

- **How it showed:** in seed 9710, and in a rerun of 9426, a device lost everything, ran for a moment, and lost `store`. Offline or on a full disk, some names gave `ENOENT`, while in 9710 others gave `EIO`.
- **Cause:** recovery dropped a download that had ended, that no round had applied, and whose bytes were gone. With no earlier copy the name went too, and a device that is offline or halted takes no new name. A first sync has many files in that state at once.
- **Rule now:** such a file keeps its name, and its bytes count as coming again. So does one that shows a later revision and has lost its only whole one. Offline, reads give `EIO`.
- **Test:** `TestAFileKeepsItsNameWhenACrashTakesItsOnlyDownload` gave `ENOENT` in all three cases. The two seeds were not rerun, so that this was their cause is inferred.
- **Wrong guesses:** that the absent files had yet to be downloaded. Those kept their names. And a first test passed without the fix: until a round has succeeded, `KeepsOnDemand` covers the case. With a slow fetch, a kill at each 10 ms showed a window of 50 ms, which is a round's delay.
- **Not built:** widening `KeepsOnDemand`. The file would wait for a refill, instead of counting as a download.

## Left

- A name can still go in that window if the file has a hard link, or a change made here whose bytes are lost too.
- A device cannot work in a folder that it has never had listed while that folder's shard is down. It used to see an empty one.
- A first snapshot that an earlier release began and did not finish counts as listed.
- Their marked tests are `TestALinkedFileKeepsItsNameWhenACrashTakesItsOnlyDownload`, `TestANewFileCanBeSavedInAFolderThatWasNeverListed` and `TestAFirstListThatTheSixthReleaseLeftUnfinishedIsNotTakenForWhole`. That release stored a first snapshot just as it did a later one, so calling both unlisted would take a working folder away offline.
