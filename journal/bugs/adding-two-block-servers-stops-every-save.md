# Adding two block servers stops every save

- **Case:** Servers join by themselves, and work moves to a new one "once it runs". A cluster's four block servers name one zone. The administrator adds two more in other zones, and has yet to copy their directories to their machines. The map now has three zones, so a save needs two, and every save stops, with no fault and no warning.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `placement.New` counts the zones of servers that have never run. Only metadata servers can be `Awaited`.
- **Fix:** A block server that brings a new zone to a cluster with fewer than three is awaited too (control format 5). Its zone counts once the control group's leader has reached it.
- **Weighed:** Awaiting every block server would change the map twice for each, to no end.
- **Test:** `issues/changes-of-servers/adding-two-block-servers-stops-every-save`.
