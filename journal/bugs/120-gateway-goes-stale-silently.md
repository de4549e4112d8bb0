# A gateway on a slow link went stale in silence

**Who found it.** A model testing delivery.

**How it showed.** With 2 Mbit/s into one gateway, its device saw saves 20 s late. `/ready` was 200, and the device was never told to move.

**Cause.** A shard counted as fresh from when its event *arrived*, however long that had been queued.

**Fix.** Twice a second a gateway asks each leader an empty question on the events' own connection. The answer comes behind them, so its delay is their age. Whatever of that is over 2 s counts as silence,
and the usual rules then fail `/ready` and send the devices to a gateway that does better. The 2 s keep a burst from moving a fleet.

**Cost.** Two small calls a second for each gateway and shard. No change to the protocol.

**Tests.** `TestEventsThatHaveQueuedLongLeaveAGatewayStale` (`gateway`).
