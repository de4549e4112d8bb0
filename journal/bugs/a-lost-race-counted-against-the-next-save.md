# A lost race counted against the next save

- **Who found it:** the simulator's checker, in three of about thirty runs of the busiest folder on starved devices.
- **What happened:** a device lost a race, and showed the winner. Within a second a program there read the winner, saved it and deleted it. The save became a conflict copy, the deletion followed it there, and the file stayed. That breaks promise 2.
- **Wrong guess:** that the program had opened a file which sync then replaced with the same content. 600 seeds of saves without deletions found nothing.
- **Cause:** the record of a defeat ended when its changes gave way, or at the next review, each second. If they were answered first, it outlived them, and the next ops were taken for the losers.
- **Fix:** it ends in the transaction in which its file has no changes left.
- **Test:** `TestALostRaceDoesNotCountAgainstTheNextSave`. Only one of the three runs kept its evidence, so the others may have had another cause.
