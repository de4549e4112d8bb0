# Two removed gateways of an old release keep their devices waiting

- **Found by:** A model reading [the journal](../removal-and-reuse.md).
- **Showed as:** Each took the other's silence for an outage of the cluster, and kept its devices.
- **Cause:** That judgement is in the old gateways' program, which no fix reaches. A device refuses a gateway once it has heard of its removal, but these never tell it.
- **Tried:** On paper, having a device leave any gateway that serves nobody. In a real outage the whole fleet would then go round the gateways, which is what staying put prevents.
- **Not fixed.** Nothing is lost or shown wrongly, and stopping either gateway ends it.
- **Test:** None. It was not reproduced again.
