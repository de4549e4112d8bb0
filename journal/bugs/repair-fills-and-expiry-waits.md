# Repair filled a server's reserve, and expiry waited for a server that was down

**Found by** a model reading the journal's limits.

**How it showed.** A folder that one server's reserve had stopped went on storing on two others, and repair copied it all to the first. While a block server was down, no expired block was freed anywhere.

**Cause.** Only devices' blocks were rationed. A shard's queue of expired blocks stopped at the first page that named the absent server, and that server's share of the queues had no taker.

**Fix.** A fetch says when its blocks already have two copies, and a server then turns away those of a folder that it has stopped. They stay owed.
A server that has been down for `replace_after` is not waited for, and the others share its queues. That became safe once [it could not copy them back](021-garbage-copied-back.md).

**Cost.** The last blocks of a folder that is filling the disks have two copies until there is room. A server that returns keeps what it missed until its patrol comes round, or `gc`.

**Left.** Expiry still waits while one metadata server is down and another's clock is wrong. No majority then agrees on the time, and guessing could drop history early.

**Tests.** `TestRepairGivesAStoppedFolderNoMoreOfTheReserve`, `TestExpiryGoesOnWhileAServerIsDown`.
