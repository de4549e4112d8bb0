# What the tests skipped or excused

A model listed eleven ways in which the tests at `4751ec8` could hide a fault. This is what became of each.

| They | Now |
|---|---|
| Could fail the independent check on a second conflict copy, and ran fixed seeds only | The [known causes](107-second-conflict-copy.md) are fixed. CI still runs one seed, since a seed does not replay. [Fresh ones](../../test/independent/README.md#fresh-seeds) are run by hand, and still find faults |
| Gave old results as those of the final code | The page names their commit, and the features that the check leaves out |
| Skipped a hidden program's backup three times | They run |
| Left out endings that the client cannot see | Those that can be learnt count as doubt. The rest are still left out, and a marked test shows that fault on an old kernel |
| Had 18 allowances in the independent check | None was added. Three are narrower: a creation over an arrival, the gap of a move-away save (5 s, from 350 ms), and what an old disk may bring back. Each of the others names its reason |
| Held the fault suites to no time limit | So they stay, since a timed test fails on a busy machine. `-slowest` sets one, and the fleet's checker and the independent check judge the 10 s |
| Never ran an upgrade in CI | CI builds `4751ec8` and `aaee897`, and upgrades from them. Random crashes of a rotation, the brake against real programs and a large backup take minutes each, and still need their flags |
| Did not count a failed save in the fleet, and excused every device during any partition | Both count |
| Allowed a needless copy after an open in the campaign | So it stays: the kernel may serve a read from its cache, so an open has to count as one |
| Cut a random test of restores from 40 seeds to 20 | It has 40 |
| Saved through an ignored name in the test of `watch` | So it stays. A temporary file that is not renamed within 200 ms is published, as the manual says |

## Faults that were seen once

A model testing the operator's tools tried to bring back those of the servers: a slow gateway, a gateway cut off from the block servers, a gateway that exits with 0, races of repair with collection, a full link and a slow restart.
None came back as it was. Another then found a relative of the second, a gateway whose path to the block servers is only slow. Those that need 100 million revisions, 3,000 full devices or systemd 252 were not tried at that size.
