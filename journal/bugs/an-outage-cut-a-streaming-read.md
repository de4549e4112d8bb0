# A short outage cut a streaming read

- **Who found it:** the independent check's seed 8622, whose record was not kept. The cause comes from reading, and repeats in the simulated rig.
- **How it showed:** `EIO` partway through a large, raced file, on a device with no fault.
- **Cause:** a large revision opens ahead of its download. The device counts as offline 3 s after it loses its gateway, and every fetch then failed.
  The check throttles both gateways for 6 s, and cuts all servers' power, once a minute. A file that nobody has opened goes back to its last whole revision, but a reader cannot.
- **Fix:** such a read waits until the outage, or the servers' failure, is ten minutes old. A first limit of 20 s was shorter than a router's restart. A pause, a revocation or a fatal signal ends it at once, and a device that has yet to connect does not wait.
- **What was rejected:** a longer grace for everything, which would stall opens that can go back, and each read of a file on demand. And waiting for ever, which would hang a program on a laptop that has left its network.
- **Cost:** when a laptop leaves its network, such a reader gets its error after ten minutes and not 3 s.
- **What is left:** a longer outage or a pause still gives `EIO`, as the manual says. The check excuses that only on a device that has lost bytes, so it can still object.
- **Tests:** `TestAFileOpenedAheadOfItsDownloadIsReadThroughAShortOutage` and `TestAPatientCallWaitsOutAnOutage`.
