# A block server that was interrupted as it refilled was ready too soon

**Found by** a model trying to break [the last fix](ready-in-mid-refill.md).

**How it showed.** Saves went on while its disk was dead. It started on an empty one, was stopped for 12 s in mid-refill, and was then ready with 157 of 255 MiB.

**Cause.** A peer calls a server served after a walk through what it owes it. The walk that the stop had interrupted went on from the middle, and missed what had been listed before that point meanwhile.

**Fix.** Only a walk that began after the server's last return counts.

**Cost.** One more walk, through what is left.

**Test.** `TestAWalkThatWasInterruptedServesNobody`. The tester's script passes.
