# One zone in two spellings

- **Showed as:** With `london` and `London` in a plan, a save was acknowledged with both copies in London, and was lost with it.
- **Found by:** A tester (a model), with `zone-in-another-case-counts-as-a-second-zone.py`.
- **Cause:** Zones were compared as bytes: in placing blocks, in assigning metadata groups, in `cluster status`, and by gateways.
- **Fix:** All compare `Server.ZoneKey`, which drops case, Unicode form, spaces and characters that do not show. Assignment is replayed from the log, so there it is a rule of control format 5.
- **Missed at first:** A second tester upgraded such a cluster, and its groups stayed where they were until the map next changed. The leader's upkeep now moves them.
  No block moved either, though I had written that they would: repair compares two maps, and read both by the new rule. 11 of 80 saves were lost with London. A store now sweeps everything once, if its last map had two spellings.
- **Weighed:** Refusing such a plan, or respelling it at entry, leaves the clusters that already have one unsafe. Dropping punctuation too would join racks `1-11` and `11-1`,
  and a cluster that falls below three zones loses its protection.
- **Cost:** A cluster that had two spellings moves copies after the upgrade, at the pace of repair. One that meant `a` and `A` as two zones must rename one.
- **Test:** `TestAZoneIsOneHoweverItIsTyped`, `TestGroupsThatTwoSpellingsPutInOneZoneAreSpread`, `TestCopiesThatSpellingsPutInOneZoneAreSpreadOnceAfterAnUpgrade`.
