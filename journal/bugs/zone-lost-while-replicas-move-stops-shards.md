# Zone lost while replicas move stops shards

- **Case:** With three zones, saves go on after the loss of any one, and servers join and drain by themselves. A metadata server of zone a is being replaced by another in that zone. A group promotes the new voter before it removes the old, so for a while two of its four are in zone a. If that zone is lost then, the group has no majority until the zone returns.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `nextMove` (`consensus/steer.go`) promotes, and removes in a later step. Any four voters in three zones have two in one. A joint change would not.
- **Fix:** Open. Removing the old voter first only moves the fault: the two that are left then need both of their zones. So it takes a joint change, and the records of members, their replay and recovery all assume one step at a time. None has been tried.
- **Marked test:** `issues/changes-of-servers/zone-lost-while-replicas-move-stops-shards`.
