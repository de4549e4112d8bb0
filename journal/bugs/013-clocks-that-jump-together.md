# If most of a shard's clocks jumped ahead, history expired early

**Found by** a model reading the manual's limits.

**How it showed.** With every server's clock 120 days ahead, as from one bad time source, the next expiry dropped revisions that had just been replaced.

**Cause.** Expiry trusted a majority's date, and nothing else.

**Fix.** From shard format 5 a shard has a running clock. It is set once, and the leader moves it on by the monotonic time since it last saw it move. A period is dated by both clocks, and expires when both say 90 days. That also covers clocks that were *behind* when it was dated. A date from an earlier format is read as one of the running clock.

**Cost.** History is kept longer by the time that a shard's servers were stopped, and by up to an hour for each restart. An idle shard commits once an hour. A clock that is already wrong at the upgrade still ages the periods from before it.

**Test.** `TestClocksThatAllJumpAheadExpireNothing`.
