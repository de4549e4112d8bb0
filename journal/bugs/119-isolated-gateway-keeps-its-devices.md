# A gateway that was cut off kept its devices for 12 s

**Who found it.** A model testing delivery.

**How it showed.** With three gateways, a save showed 12 s after its acknowledgment on a device whose gateway had lost all other servers.

**Cause.** A gateway whose peers do not answer waits before it blames itself. That was 25 checks, meant as 5 s, but each check also waited 250 ms for the silent peers.

**Fix.** It counts time. The save now shows after 6.4 s.

**Cost.** None.

**Tests.** `TestSilentPeersDoNotLengthenAGatewaysWait` (`gateway`).
