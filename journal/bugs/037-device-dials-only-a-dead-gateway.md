# After a minute's outage a device dialled only the dead gateway

**Who found it.** A model testing delivery.

**How it showed.** With one of two gateways out, a laptop whose own network dropped for 75 s said "no gateway answered" until it was restarted.

**Cause.** Each failed attempt doubled the wait before a second gateway is tried, up to 16 s, and an attempt lasts 10 s. The gateway last used was put last in every attempt.

**Fix.** That wait is at most a third of an attempt, and only the first attempt puts the last gateway last. Later ones are in random order, so all are reached.

**Cost.** On a congested network a device may begin three handshakes in 10 s, where it began one.

**Tests.** `TestASilentGatewayNeverUsesUpAnAttempt` (`link`).
