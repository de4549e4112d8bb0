# Tests that a busy machine cannot fail

**The problem.** Tests failed once in a while, and a whole run took 17 to 19 minutes. The product decides by the clock, and the tests starved it.
The test process was also a program that the client watched, so one test's forks held another's files open.

## A process for each test

`testbed/apart` lists the tests and runs the same program once for each. Running it again from inside `testbed.Start` was dropped, since the
first process can then end its test only as skipped. `testing.Main` with made-up tests would have handled every flag, but it cannot write the log that `go test` asks for.
Subtests still share their test's process, so `WithoutForks` stays.

The race detector rests for a second at each exit, which would be 11 minutes over the core's 657 tests. That is turned off.
Dealt out to six processes in fixed hands, those tests took 197 to 831 s a hand. Eleven at a time from one queue took 294 s, for 36 minutes of processor time.
Both ran on a machine with a load of 130 to 400, so only the spread is a finding.

A cluster's slot is the name of an abstract socket. Unlike a locked file, that needs no rights for the run as an ordinary user, and leaves nothing behind.

## Gateways on a simulated clock

The guess was that `rpc`'s shared timers and writers had to go first. With a process for each test they can stay, and so can what they save.
Pebble, Raft and TLS ran in a `synctest` bubble unchanged, on the real disk. At the first try, 62 of `gateway`'s 70 tests passed, and all 21 of `link`'s.
The other eight hung: a goroutine waited for a `sync.Mutex` whose holder waited for the network, and that stops the clock. Five such locks became `clock.Mutex`.

The network in memory has loopback's room, 4 MiB, and takes 50 µs each way, so that a loop of calls lets time pass.

| Check | Result |
|---|---|
| All of `gateway`, 30 times, at a load of 200 to 500, without the race detector | 2,100 of 2,100 |
| All of `link`, 30 times, with it | All passed |
| A relay that never gives up on a gateway | Caught by the same test before and after, in 120 s and in 8 |
| A relay that gives up, but asks that gateway again at once | Missed before and after, by both `…IsPassedOver` tests |

These tests no longer reach the kernel's TCP. Those of `rpc` and under `test/` do.

## One run

`gateway` needed the machine to itself, and the upgrades came after everything else. Each package had five clusters, so `test/apps` ran on alone at the end.
Now all share sixteen slots, and whatever is on a simulated clock runs beside them under `nice`. Only the scripts in `test/issues` still run alone.

## Waits

The 17 that decide the fate of a save are constants in `device/timings`.
Letting tests on real mounts stretch the product's waits was dropped. It would test times that nobody runs with, and would have hidden
[a real fault](bugs/parent-fails-after-its-encoder.md): a starved `tar` was given 250 ms by the wall's clock.

## Flakes

Repeating a test found none of these: the first passed 1,500 runs under load, and the second 30. Forcing the suspected delay found both.

| Test | Cause | Forced by | Change |
|---|---|---|---|
| `TestAPinKeepsOnlyWhatIsWholeOrFits` | A pin asked for its download again as it reported the failure. If that began only after a read had fetched everything, it needed no room | Starting each download late: 9 of 10 failed, and 10 of its twin for locks | It does not ask again. 0 of 20 |
| `TestField10RotatingAndSwappingNames` | It counted a new file's bytes with the renames', and a commit is rightly sent again when its gateway falls silent | Pausing the gateways: 5 of 5 | The new file compresses to nothing, and the bound fell by its size. `TestASaveCrossesEachDevicesLinkOnce` counts the rest on a simulated clock |
| `TestARunOnABedCrossesItsNetwork` | A guess: links and sockets were counted over different spans, since the links' counts began behind writes to control groups | Not reproduced | The links begin together, and the sockets end first |

A wrong guess about the second: that a pause between two renames sent old bytes. A simulated test of all 32 ways to pause did fail five times, but only because
its false gateway loses one commit in 16, and the new file went again. Without that file's bytes it passes.

### Six that had failed under load

Each was repeated with the race detector at a load of 100 to 170 on 32 cores, partly at the lowest priority.

| Test | Failed | Cause |
|---|---|---|
| `TestAFailingTarReplacesNoArchive` | 0 of 120, but its third command 13 of 300 | [A real fault](bugs/a-tar-that-was-ending-passed-for-a-director.md), now fixed |
| `TestAnImportThatOutrunsItsLinkWaits` | 0 of 360, and 22 of 18,000 without the detector | [A real fault](bugs/an-import-raced-a-refill-for-the-room.md), now fixed |
| `TestAJournalNeverMeetsAColleaguesDatabase` | 0 of 84 | None showed. [One was fixed](bugs/a-withheld-save-forgot-the-file-that-had-its-bytes.md) before |
| `TestServerIsWholeBeforeItIsReady/rotten_index` | 0 of 240, and 2 of 60 with ten copies on two cores | Both in its setup, before any rot: a starved server was silent for 3 s, and the test stores its blocks with no second try. Not changed |
| `TestAStopCanBeClearedOnceItsDeviceHasLostTheFolder` | 0 of 30 | None showed, since it waits out an election |
| `TestAnyServerCanBeCutOffEitherWayOrSlowed/mute` | 0 of 30 | None showed |
