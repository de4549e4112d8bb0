# The promises against the manual

A model's list of the sixth release's promises found 18 places where two pages disagreed, and 14 where a promise had become weaker.
They were read again against today's pages. The rule: keep the stronger promise, and list what breaks it as a bug. "Listed" means a row in [the known issues](../docs/known-issues.md).

## Where pages disagreed

| Subject | Now |
|---|---|
| "Half a file is not published", though some are marked | The page says both. What leaves with no mark is listed, or stands in the limits beside its healthy twin |
| No silent overwrite, though some got no mark | The same |
| 90 days "always"; a purge and promise 6 | Promises 5 and 6 name the orders that end them |
| "Trust a marker", and wrong answers in silence | The promise stands, and its breaks are listed |
| One excuse for the 10 seconds, and six misses | Each miss without that excuse is a bug. One had no row or test: a colleague's mode behind the device's own save. It has both |
| Locks "hold in every case"; a repeated read makes no copy | Those words are gone, and the faults are listed |
| A move counts for the brake after a restart | Fixed: `TestAMoveWhoseCopyHasArrivedTripsNoBrakeAfterARestart` |
| A repeated rewind undoes what the first left | Fixed, but the row had stayed. `TestARepeatedRewindLeavesTheFileThatTheFirstLeft` shows it on the real programs |
| A restart forgets what a program knew | What programs know is stored. The independent check still excuses a search that a restart came between |
| A revoked device can sign in again | Signing in lifts no wipe, freeze or brake |
| A power cut undoes 1 s, or 3 | The manual's second stands, and what a cut takes back after it had shown is a bug. The independent check allows 3 s |
| A queued change gives way in 1 s, or 3 | The 3 s are an earlier release's, in the changelog |
| A large file crosses a link once, and 38 to 47 MiB did for 32 | That count includes headers. It was not measured again |
| When all saves wait for room | The runbook now names the single zone too |
| `discard` needs no room | That is so for a held file. Discarding what the brake stopped fills quarantine, and the page now tells them apart |
| Damage is "never" served, under a 32-bit sum | The README's limits say so, and pages that end with their own sum are listed |

## What had become weaker

| Promise | Now |
|---|---|
| Doubt is held: pictures and empty files left early | A picture that replaces a file waits. A new empty file is marked if filling it fails |
| A marker passes the deletion of a stuck move | It stood among promise 7's assumptions. It is [a listed bug](bugs/a-marker-passes-a-move-that-needs-a-person.md) |
| The kernel's caches, and open databases | They stay exceptions, with both histories written down: [caches](limits-of-order.md#the-kernels-caches), [databases](open-databases.md#limits) |
| New misses of the 10 seconds | Listed |
| Healthy work that is held, marked or copied | Listed, as needless holds and copies |
| No longer stated: `wait` covers repairs, `log` is oldest first, names from the network are checked, no gateway goes stale in silence | Stated again. The code had kept each. That `demo` resumes is in its help |
| Faults that became limits: the 5 s gap, `getcwd`, going back offline, rollbacks | Each has its two histories in [order](limits-of-order.md) or [going back](limits-of-going-back.md) |
| Two zones for each save, farm tokens that are used again, a purge, Samba that only reads | These came with features, and the changelog has each |
