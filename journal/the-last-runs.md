# The last runs of the fleet

## The questions for separate machines

Each was written before its machines were borrowed.

1. **Does a machine of 8 cores and 32 GiB still hold 649 full devices through the day?** The client has changed much since [`564c5313`](the-day.md#the-whole), and the budget allows the whole only once. One machine cannot show these machines' limits on files, threads and memory. So it is 1,950 devices on three of them, as in [the second fiftieth](the-day.md#a-second-fiftieth).
2. **Does a slow zone still make deliveries late once a shard's lock no longer waits for the relay's, and does sending devices away at 0.5 s help?** It takes 10,000 connections on a gateway with 23 peers: three eighths of the fleet had 3 to 11 late where the whole had thousands. So it is the reference fleet, with each zone slowed in turn.
