# Are the changed tests as strict?

The checker was a model that had written none of these changes. It read the changes since `290fff5c` to existing tests, to the simulator's checker and light devices, and to the independent check. No existing workload had changed.
This was mostly reading: no script or fleet was run for it.

## Restored

| Test | What had gone | Now |
|---|---|---|
| Every test on the gateway's cluster | Its deadline had doubled, to 240 s | 120 s again. The package passed six times of six |
| `TestAReadOnDemandWaitsOutAnOutage` | The read that is under way as the outage begins | Both cases |

## Looser, and left so

| Where | How | Why it stays |
|---|---|---|
| `TestTroubleThatAllShareMovesNobody`, "a burst" | Its silent peers now answer late | The judge tells late from silent on purpose. With 70% wholly silent, as it was written, one gateway of 24 sends its devices away at 1.8 s |
| `TestAGatewayRestsOnlyIfItAloneStaysSlow` | Other gateways lag, and twelve make an overload where eight did | A slow zone now rests as one, which has its own tests |
| The checker: causes | A device may show its own unread change for any time, not 3 s | Only if size and time are exactly that change's. Late news fails by itself |
| The checker: deliveries, races and failures | Three new excuses: `succeededOn`, `madeAnew` and `nameArrived` | Each needs evidence in the history, and the first never covers new content |
| Light devices | They open a late large file after 5 s by its first bytes, and hurry one of up to 4 MiB | A real core does so. **Counts of late large files do not compare with those of `290fff5c`** |
| Light devices | An application waits for any download of its file, and so saves fewer stale edits | A real core waits too, though only for a file of one block. Counts of conflicts do not compare either |
| Tests on a demo | It has a vault, which could heal a loss that a test looks for | Those that rot or delete packs turn it off. The restore under load and the five of `rolled_back_test.go` keep it, as the default, and passed three times of three without it too. Those of rotation, upgrades, reopening and recovery were not tried so |

Deleted with the behaviour that they tested: advice to move to a home, and the pace of greetings. `40b5fe3f` only resumes a pause, which now outlasts the client, and drops no claim.
The tests of faults under load run with no vault, as before, so they say nothing of the default.

## The scripts' harness

No vacuous check was found, in the harness against the six old libraries or in 25 scripts drawn from the 95 that changed most.
A search of the syntax of all 453 files found no path that is compared with text, no `is None` on what now gives `False`, no use of the result of a device's `wait`, and no text output that is compared with bytes.
The harness is stricter in three ways: most commands are checked by default, a failed `wait` is a verdict, and so is a process that does not stop.
One trap is new: `digest` gives `None` for an unreadable file, so two such files are equal. The one script that used the old, raising one compares with a plain file.

## Bugs that had no mark

- **[Quiet folders on a starved gateway](admitting-by-queues.md).** Admission's model missed it because it tells the line a commit's whole wait for the processor, which no gateway knows.
  Told at most three probes of 18 ms, its quiet folders' p99 goes from 0.14 s to 1.19. The marked test cannot see a fix in the gateway: take its cap out with that fix.
- **[A routine's standard error](bulk-work.md#looks-at-a-program).** A failing exit holds it too, not only a kill.
- **Seed 540289 of the campaign.** The state directory is lost. An editor reads its file, saves it through one helper, and at once patches it through two more. That becomes a conflict copy, in every run. The cause was not traced.

## Since `07e4f053`

Another model, which had written none of them, read these changes too, apart from `internal/sim/check` and the benchmarks. It ran only the tests for which it gives figures.

### Restored

| Test | What had gone | Now |
|---|---|---|
| `TestContentIsNotSentAgainWhileItWouldBeRefused` | Beats end the credit first, so nothing was refused, and no test had a refused block | It also saves just after the lease ends. 30 of 30 |
| `TestAFolderLeavesAHomeOnACrippledLink…` | Its limit went from 6 s to 10 after four failures in 30. That left time for a copy over the link, which takes 7 | 6.5 s, 30 of 30. **That is still looser than it was written:** its author saw 6.03 s |

### Weaker

| Test | How | Why it stays |
|---|---|---|
| `TestAFileEntersAnOfficeOnceAndSpreadsInTime` | Its model's delay between members fell from 2 ms to 0.5, that to the servers from 12 to 11, and a gigabit rose from 118 MB/s to 123 | With the old three, "all return" takes 5.3 s for a limit of 4, "slow" 5.4 for 5, and "liars" 3.5 for 3. "A 32nd" misses its new, tighter limit by 4 ms. The 2 ms alone give 5.0 s for the first. The model also gained queues, so this does not prove that the product is slower. Listed as open |
| `TestAnErrorBeforeTheOpenHolds…` | It required that none of 300 good files is held, and now that all are | The rule changed on purpose, but ordinary work now needs `accept`. Listed as open |
| `TestFoldersLeaveAFailedHomeAndMissNothing` | A cut-off home's moves may count as `rehomed`. No test of a gateway now requires `sent_away` | The planner can be first: the old reason alone failed 7 runs of 24. The checks of delivery are unchanged |
| The vault's simulation | Five older defences are removed only with `-rare`, which CI does not pass. The others must be missed within 1,000 seeds, which is stricter | Package `keeper` stages those five races. I did not remove each defence to see its test fail |
| `TestAnAuthorGivesWhatItIsUploading…` | The first slow block may come from the servers too | An author can now stop within a block |
| `TestAReleasedClusterRotates…` | No rolling upgrade, no refusal to rotate during one, and no old device that a forced retirement cuts off | Programs that old are refused now |

### Changed with their rules

- **Gateways.** The two tests of crawls in `leaving`, and those of rests, went with that code; shares have their own. `TestAQuietFoldersMembers…` moves its folder by three updates, and an idle one has a test for five minutes, where it had one minute. The test of a new connection joins after the line has filled, and adds an idle device.
- **Devices.** One flipped bit is mended, so tests of rot flip a byte, as the independent story of damage does. That of files on demand saves before its failed read, and adds the hold. A series may have 16 MiB out, not 8, and a slow link two blocks, not one.
- **The vault.** Purged bytes stay until their restore points are dropped. After a rollback its checker supplies a block that had died since, or whose object was being deleted. Both excuses need evidence, and concern cold blocks, which are new.
- **Old programs.** Two tests and three scripts went with the code for them. `TestWhatWaitedGoesOn` now gets its specimen's boot, and the power cut has its own test.

### As strict, or stricter

Admission's model now caps what a gateway sees in every test, so the marked test of a flood is part of the general one. It passes there, while the product's miss stays listed with no test.
`requireUsage` takes either of two exact answers. The rig's `errOffline` ends a follower only when its question met no network. `TestAMemberHandsBackWhatARestoreForgot` names the same devices through their circle. The rig of shares keeps notes across a restart, as a host does.

## The queue's real clock, and lengths in questions

A model that had written neither change read both.

| Change | Verdict |
|---|---|
| `queueTests` names in full the gateway's tests that also run on the real clock | As strict. They are the three that the old pattern matched at `290fff5c`, and none compares a measured time, though one bounds the gateway's count of seconds held. The fourth, `TestFrozenMembersCostOnlyThemselves`, came later and keeps its 75 ms on the simulated clock. If one of the three is renamed it drops out in silence, as it did before |
| `MissingRequest`s in the gateway's tests carry lengths | As strict, with one more case: none is refused. Each length is its block's, and no assertion changed. "Ragged hashes" has a length, so it is still refused for its hash. Both senders of the sixth and seventh releases give lengths |

`cmd/vouch/early` would clash with `heap.Tighten` if that began before the first collection: it would save 400%, and restore that for good. Only a metadata server calls it, and three had each collected within 0.1 s of starting. A client's or a gateway's own percentage can be overwritten once, until its next collection.

## The changes after `de0ad409`

A model that had written none of them read each changed or deleted line of the tests, workloads, checkers and scripts. It ran nothing.

### Weaker

| Test | Change | Verdict |
|---|---|---|
| `TestAFloodInAFewFoldersDelaysNoOthers`, at the shards | Its limit rose from 300 ms to 1,500 | Raised to fit the product: the model's p99 went from 116 ms to 1,452. [The trade](commit-cost.md) is recorded, and listed as open. No marked test keeps the old limit |
| `TestAShardsQueueDoesNotGrowInALongOverload` | From 150 ms to the limit's span and 100 ms, now 600 | The same trade. A longer span would now raise the test's limit with it |
| `TestAFileEntersAnOfficeOnceAndSpreadsInTime` | Three cases are marked, and may take half as long again. "A 32nd" has 2.7 s, not 2.6 | The limits are looser, but the model has its older and slower network back. Listed as open |
| `TestASparseFolderOutlastsWhatNeedsASnapshot` | Under 50 known names, where two cases required a tree of under 40 | Looser for those two. The others had no bound |
| The independent story of browsers | Equal revisions in a row count as one, for a replaced file and for an upload that was tried again | For the replaced file that holds even after one try, so a doubled revision passes there. The rest is stricter |

### Changed with their rules

- Four tests went with the steering of a shard's limit: of two late folders, of a standing queue, of `QueuedNs`, and of the run queue's gauge.
- A new entry can no longer be called `.vouchpast`. One from an earlier release is still tested.
- The workloads of tenfold load are unchanged, but for comments.

### As strict, or stricter

Marks were removed from tests that now require the right answer. The checker's new counts sort late deliveries, and excuse none.
The vault's eleven rare defences, which CI skipped, are now removed in every run, and its simulation excuses fewer recalls.
The campaign's seed 54001280 must now be clean. The marked test in its place uses `known.Races`, so it also passes if its bug does not show.

## The changes after `3a78f247`

A model that had written none of them read each changed or deleted line of the tests and checkers, up to `7e8074ec`. It repeated those that were new at `3baeb32b` of the file system 20 times, of the link 60 and of the campaign 25, with no failure. It ran no test on a real mount.

### Looser

| Test or checker | Change | Verdict |
|---|---|---|
| The simulator's check of promise 4 | A revision is not late on a device that had heard of it, and deleted its file within the 10 s | Looser, and within the promise: the name then gives a later revision. Five cases bound it. Counts of late deliveries from before and after differ by this too |
| Light devices | An open hurries its file's download, if that has one block | Easier for them, and what a full device does. Its effect was not measured |
| The independent check of errors | A read may fail in a pause that began while a colleague's revision of that file was being read | Looser, by a stated rule. Two doctored records still fail |
| Its check of marks | A mark for an unseen end passes if the save had no fsync, and its program ended in a crash or just before | Looser, by a stated rule. Three doctored records still fail |
| Its workload | Jobs come on a descriptor of their own, and leaves are moved by a child | Easier. Those marks were by the rules, but no run now has a dispatcher that reads files and pipes into its jobs |
| Its story of shares | Reads a file before deleting it | Easier in that step, with one more claim. The unread deletion was undone by a stated rule |
| `TestACopyOfAGoodFileSyncsThoughAnEqualOneWasHeldAndDiscarded` | Lost its mark, and gained a crash. It also lost its control, in which half a copy was discarded | Stricter but for that. The control is back, as `TestAWholeCopySyncsUnmarkedThoughHalfOfOneWasHeldAndDiscarded` |

### Changed with their rules

| Test | Change | Verdict |
|---|---|---|
| `TestABatchSkipsAnUnreadableFileAndARenderDoesNot`, and the real batch in `test/apps` | A batch's later outputs must be marked, where they had to be unmarked | As exact. The product now marks healthy work that it did not, and the known issues say so |
| `TestATouchThatOutlivesARottenIndexDoesNotMakeAnothersContentOwn` | Also cuts the witness's changes | As strict. The index would otherwise be mended, and the story not be reached |
| The tour | Edits its raced file, where it overwrote it unread | The same expectations. It no longer shows the mark of a blind overwrite |

### As strict, or stricter

| Test | Change |
|---|---|
| `TestAFloodInAFewFoldersDelaysNoOthers` | 300 ms at the shards again, unmarked. The model gives the gateway half of a commit's time at its shard as the signal, which is an assumption |
| `TestAShardsQueueDoesNotGrowInALongOverload` | 150 ms again, unmarked, and for the worst commit after the first 3 s, not the last one |
| `TestABacklogDrainsThroughAShardThatIsOnlySlow` | Also with stalls. A shard whose every batch is long is now throttled by design, and is not in it |
| `TestAShardThatIsUnevenButHasNoQueueHoldsNoCommitBack` | Its uneven times now steer |
| `TestAFileEntersAnOfficeOnceAndSpreadsInTime` | Two of three marks went. Liars take 4.40 s, were 3.5, and may take 4.5. The model gives the same time in every run |
| `TestTwoFlippedBitsInAFileOfOnePageAreMended` | Unmarked, with three sizes |
| `TestADirectorySwapSparesWhatItsSuccessorNeverHad`, `TestAMoveOntoAnEqualFileCountsThoughNothingTiesItsSteps` | Every case stays, with four more and one more |
| `TestAJobMakesNoConflictCopyAfterAReaderOfAStaleSave` | Two more seeds. It still passes if its fault does not show |
| The ring's tests, `TestWhatWaitedAtTheBrakeLeavesWithoutWhatCameLater`, the lent connector's, the vault's helpers and the gateway's cable | Only arguments and set-up |
| The vault's simulation | Split into four files. Sorted, their lines differ only in imports and headings |
| The vault's demo, and the package's virtual machine | One more step each |
| The independent check's stories | `access.go` became `aside.go`, with both its stories. The vault's story may never stop early |
| `TestMeasureSaves` | Rewritten with a control. It has the same default load, and judges no time |

### Margins of new limits

All are on the simulated clock. No new test compares a time on the real one, except that a shard's work must take more than none.

| Test | Seen | Limit |
|---|---|---|
| `TestSlowReadsDoNotSetThePaceOfABacklog`, 15 runs | 2.76 to 3.00 s | 4 |
| `TestNewsWaitsBehindNoMoreOfABacklogThanTheWindowOnAFullLink`, 15 runs | 2.6 to 3.9 MB | 5.2 |
| `TestASlowGatewayIsLeftThoughTheOtherCouldNotBeHadAtFirst`, 100 runs | Always 2.0, 4.0, 20.0 and 60.0 s | 3, 6, 35 and 61 |
| `TestAWindowDeepensOnlyByWhatIsInNoQueueOfTheLink`, 100 runs | Always 86 | 96 |
