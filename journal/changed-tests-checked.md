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
