# The peak on uneven machines

## The first questions for separate machines

1. **Did something between `abdba864` and `07e4f053` make the fleet worse?** [One run of each](fleet-old-and-new.md) said so, and two runs of one build differ threefold. Play them in turns on one set of machines.
2. **Why does a starved machine of devices fall 25 s behind,** when it is half idle unstarved? Keep its profiles, and each server's counters by the second.

Only the reference fleet has the busiest folders unscaled, and hosts that steal time.

## The second question

**Does a planner that every gateway keeps warm end the collapse that the first shares caused?** Three eighths of the fleet and its load give each gateway the same work, for 124 cores. This machine is too busy to tell.

## The third questions

1. **What do all this round's changes gain over `07e4f053`,** at the peak and in a lost zone, on one set of machines?
2. **Does the fleet come through what has never been played:** a starved tenth, four times the peak, restarts, and a morning? Three eighths of it go first, to find bugs cheaply.
