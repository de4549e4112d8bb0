# The last runs of the fleet

## The questions for separate machines

Each was written before its machines were borrowed.

1. **Does a machine of 8 cores and 32 GiB still hold 649 full devices through the day?** The client has changed much since [`564c5313`](the-day.md#the-whole), and the budget allows the whole only once. One machine cannot show these machines' limits on files, threads and memory. So it is 1,950 devices on three of them, as in [the second fiftieth](the-day.md#a-second-fiftieth).
2. **Does a slow zone still make deliveries late once a shard's lock no longer waits for the relay's, and does sending devices away at 0.5 s help?** It takes 10,000 connections on a gateway with 23 peers: three eighths of the fleet had 3 to 11 late where the whole had thousands. So it is the reference fleet, with each zone slowed in turn.
3. **What do the musts come to on one build with the deeper fetches and [the gateways' changes](starved-gateways.md), and do the zones restart in turn?** That has never been played whole.
4. **Do the promises hold when all 120,000 devices are the whole client, on the final design?**
5. **And on the third question's build, in a restart of every gateway and at four times the peak?** The first set's time ran out before them.
