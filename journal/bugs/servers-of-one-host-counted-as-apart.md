# Servers of one host counted as apart

- **Who found it:** a tester, a model, with a plan that named no zones and had three block servers on one machine.
- **How it showed:** nothing warned, and the loss of that machine took every copy of 6 to 14 acknowledged files in 100.
- **Cause:** a server with no zone was a zone of its own.
- **Fix:** `cluster init`, `restore init` and `server add` give such a server the zone of another at its host, or else the host's name. A cluster on one loopback address, such as the demo, keeps none.
- **Rejected:** going by the host wherever placement is computed. Two releases would disagree about a block's homes during an upgrade, and a lopsided cluster would start to move its data unasked, perhaps onto disks too small for it. `cluster status` names those servers instead.
- **Left:** one machine under two names.
- **Test:** `TestAHostIsOneZoneUnlessThePlanSaysOtherwise`.
