# Servers of one host counted as apart

- **Who found it:** a tester, a model, with a plan that named no zones and had three block servers on one machine.
- **How it showed:** nothing warned, and the loss of that machine took every copy of 6 to 14 acknowledged files in 100.
- **Cause:** a server with no zone was a zone of its own.
- **Fix:** `cluster init`, `restore init` and `server add` give such a server the zone of another at its host, or else the host's name. A cluster on one loopback address, such as the demo, keeps none.
- **Rejected:** going by the host wherever placement is computed. Two releases would disagree about a block's homes during an upgrade, and a lopsided cluster would start to move its data unasked, perhaps onto disks too small for it. `cluster status` names those servers instead.
- **One machine under two names is only reported.** Each server gives a hash of its kernel's boot id with its status, and `cluster status` names those that share one and whose zones nobody named. That holds for containers too, but not for two virtual machines on one host. No rule was found that places them rightly:

| Option | Why not |
|---|---|
| Resolve the names in `cluster init` | The plan is often written before the machines or their names exist, on a laptop that sees other addresses. Two addresses of one machine still pass |
| The control group sets a zone from the boot id | It changes at each restart, and a changed zone moves data unasked, perhaps onto disks too small. `/etc/machine-id` lasts, but cloned images share it, which would put a whole cluster in one zone |
| A gateway counts machines as it stores | All three homes of a block can be on that machine, so such saves would never be acknowledged |

- **Tests:** `TestAHostIsOneZoneUnlessThePlanSaysOtherwise`, `TestSharedZonesAreTold`, and the marked `TestAMachineWithTwoNamesIsOneZone`.
