# What a returning device costs

## The questions for separate machines

Each was written before its machines were borrowed.

1. **With handshakes ranked, logs read for a crowd at once and devices that return to their homes, what is then late in a lost zone, in a restart of every gateway and in the morning, and what keeps the backlog from draining?**
   One machine has a fiftieth of the devices, so no line there is ever seconds long, and three eighths of the fleet [flattered the design](uneven-machines.md#zone-losstoml). So it is the whole fleet, once, with profiles.
2. **Does a late gateway's sending all its devices away end the slow zone's lateness? And what is late in the peak, the starved tenth and the morning, now that handshakes are not?** The last three have not been played with these changes.
3. **What do the musts come to with everybody's changes, with the refill, and beside `de0ad409` on the same machines?**
