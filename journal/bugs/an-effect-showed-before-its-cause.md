# A revision showed before an earlier one, once

Open, and not traced.

- **Found by:** `TestEveryPromiseSurvivesEveryEvent`, in one full test run of four. Fifteen more runs of `workloads/every-fault.toml --scale 0.5` passed.
- **Showed as:** A connected full device showed revision 54 of a folder, and a lookup of `file59.dat` did not find revision 48 or a later one. The run's records were not kept.
- **Leads:** Much of the order of arrivals is new since `451acebb`: a race's winner shows at once, inline content overtakes a download, and a file that goes back takes its old name. Keep the directory of a failing run, and see which event had hit that device.
- **Test:** That one, which is not marked.
