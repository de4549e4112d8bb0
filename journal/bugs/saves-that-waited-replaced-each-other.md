# Saves that waited replaced each other

**Found by** models testing the client, checking a record of random work, and trying public reports; and by the independent check.

**How it showed.** Fsynced, closed saves were in no revision and no quarantine:

| Where | Cause |
|---|---|
| 99 of 100 saves of a new `.progress`, or of any new file of a script that had read `.env`. The file did not leave while they went on, markers passed it, and `wait` exited 0 | An entry has room for one unsent save. Each replaced the last, began its wait again and gave up its turn |
| Saves of a new file whose ignore rules were on their way | The same |
| Four of five offline saves of `report.txt`, once called `report.part`, when a colleague added `*.part` | One matching op took back all of the file's |
| A save by rename of a held file, at the next | Only edits in place counted as saves on a held draft |

**Fix.** A save that is replaced while its new file waits is kept outside the queue, with its turn (`device/postponed`). If a file leaves under that name, those go first.
The rules are asked about every path that each has had. None is kept of a file that was ignored, or that a reader of an ignored file wrote.
Unless the wait is for rules, only fsynced saves are kept. After 2 s they give up their turns, and are bounded at 1,024 or 256 MiB.
A held draft counts as a save if it is held only for what it was made from, or if it was fsynced and closed.

| Option | Why not |
|---|---|
| Send the earlier save as the next arrives | `grep -v X .env > new; echo X=1 >> new; mv new .env` would publish the secret, and every file built in steps its temporary name |
| Queue it, and keep it from being sent | Every path that offers an op would have to know |
| Send a file that is still being saved after 2 s | The first version did. A tester's `report.csv.tmp`, appended to for 3 s, became 1,209 revisions, and a `mktemp` file left before it became `.env` |
| Keep every fsynced save | The first version did. `dd if=.env of=work conv=fsync; rm work; echo done > work` made the secret revision 1 |
| Keep saves only while rules are awaited | 7 of 60 seeds of the crossed test then lost fsynced saves |
| Quarantine it | Ordinary work would need a person |

## Every place that drops finished bytes

| Place | What it needs first |
|---|---|
| A newer revision, from the log | The log continues the device's position, by id and time |
| A snapshot, a wipe | [The servers' proof](a-wipe-took-the-last-copy.md) of the position, or else of each revision |
| An eviction | The position, and the blocks |
| A rebuild | [A revision with those bytes](an-only-copy-was-taken-for-deleted.md), where sync could have left it |
| The next save, a rename over it, a rule | `keepUnsent` or `TakeBack`, as above. A held draft goes through `dropWork` |
| A refusal, damage, `discard` | Nothing: those go to quarantine |
| A purge, `quarantine drop` | A person's order, [by id](quarantine-knew-folders-by-name.md) |
| Deleting or ignoring a file that has never left | A person's order. So go the steps of a temporary file that is renamed |

A new file still did not leave while its saves went on. [That came later](a-busy-new-file-never-left.md).

**Cost.** A busy new file holds up its folder once, for 2 s. A temporary file that is deleted keeps its room for up to 2 s more. Deleting a copy of a held file leaves an item in quarantine.
A tester filled a disk that way, so those that were never fsynced now stop at 256 MiB (`TestOnlyFsyncedCopiesOfAHeldFileAreKeptWithoutBound`).

**Tests.** `postponed_test.go`, which also has fifteen ways in which an earlier save must not leave, and `TestASaveThatIsHeldForWhatItWasMadeFromIsNeverDropped`.

## A test that crosses the features

`TestEveryFsyncedSaveOutlastsAnyMixOfFeaturesAndOrders` mixes saves, holds, rules, eviction, moves and kills with a restore, a rollback, a purge, a drop and wipes. Its first 2,000 seeds found:

| What | State |
|---|---|
| Saves still replaced each other while the rules could not be read | Fixed: `TestEachSaveOfANewFileOutlastsRulesThatCannotBeRead` |
| A save has lost a race, and still shows under the original's name as its device goes offline. A restore loses the conflict copy. The device leaves both on demand before it hears of that | [Open](a-lost-race-on-demand-and-a-restore.md): `TestASaveThatLostARaceOutlastsARestoreOfItsCopy` |
| Two devices each make a first `.vouchignore`, and the later one edits it again. A new file in between waits for the rules, which wait behind it for good | [Fixed](rules-and-a-new-file-waited-for-each-other.md) |
| An earlier save of a file that waits for rules is in no revision, after the file has lost its name to a colleague's | [Fixed](a-waiting-file-lost-its-name-and-its-saves.md) |

The random test steps around the first two that are open.
