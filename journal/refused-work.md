# The work that CI refused

Two submissions after `5bf5791d` never landed. The later ended at `f7ca4794`. Its single commits are lost, and its tree is commit `01c00e55`.
Entries here that name other commits or seeds from 9301 up were written there. Its other entries are read with `git show 01c00e55:journal/NAME`.

It has a share host, a web app, links, appends as segments, streaming inside offices, a further carving of the device's core, and tuning. None of that is on main.

## What is wrong with it

- CI refused it for [a disk in its reserve](bugs/tests-ran-into-the-reserve.md), and then for an empty file that came back from a stash and spread. Both were main's faults too.
- The independent check [failed 11 of 50 seeds](bugs/found-by-ninety-three-seeds.md), with two exceptions that it had just gained.
- [A day with 120,000 full devices](the-day.md) lost and poisoned nothing, but broke promise 4, with a p99 of 40 s.
- Shares omit links that lead outside. A restore lacks a browser's uploads.
- It adds rules to shard format 6 and control format 4, which have since been released without them. Its `v6` specimen is not the sixth release's.

## Bringing a feature back

Take one at a time from `git diff 5bf5791d 01c00e55 -- PATH`, with its tests and journal. Give its stored rules new format numbers, and check its fields' numbers and its index tables against main's.
Its device code calls packages that main lacks (`backlog`, `showing`, `transfers`, `catchup`), whose code is still in `device/files`.

## Its fixes

Each that was taken has its entry in `bugs/`. Testers then found five regressions in them within the hour:
[one was undone](bugs/an-outage-cut-a-streaming-read.md), [three](bugs/a-power-cut-kept-the-first-step-of-a-save.md) [were](bugs/verified-outside-the-token.md) [mended](bugs/starved-servers-kept-dialling.md), and one is a cost.

These are not taken yet, so main has their bugs:

| Entry in its `journal/bugs` | Kind |
|---|---|
| `a-lost-save-waited-for-its-turn` | `EIO` until a lost save is given up. With its fix, `TestAStaleIndexDoesNotTakeASentSave…` failed once, probably because a commit became an upload |
| `an-edit-ended-a-reads-patience` | `EIO` 3 s into an outage, in an edit of an arriving file |
| `pieces-fill-a-quota` | A resumed upload counts twice. Its fix needs a shard format |
| None | A returning device goes ahead of new saves as its 10 s run out, and skips a log that is mostly dead. `wait` on a revoked device names the unsent files at once |
| `the-checker-ignored-arrivals-within-a-save` | The fleet's checker raises a false alarm about once in a million saves |

## Its failed seeds, on main

The check's wider rules were taken, but for links and its new exception for a paused read. The three allowances that it removed are still here.
Each run is `audit local -for 90s -pace 300ms` on `94790066`, at a load of 140 to 340 on 32 cores. A seed does not replay, and none of these causes was traced.

| Seed | Result |
|---|---|
| 9801 | A device read a marker, and at once the revision before the one that it stood for, as in 9815 there. A healthy revision was quarantined after a lost index |
| 9802 | Three reads of a large, raced file gave `EIO` partway |
| 9815 | A needless conflict copy of a file that only one device writes |
| 9806, 9817 | Passed |
| 9830 to 9833, 9844, 9845 | Not played |

The checks that had been eased before it have [an entry of their own](eased-tests.md).
