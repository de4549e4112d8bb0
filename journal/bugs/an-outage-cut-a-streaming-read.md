# A short outage cut a streaming read

- **Who found it:** the independent check's seed 8622, whose record was not kept. The cause comes from reading, and repeats in the simulated rig.
- **How it showed:** `EIO` partway through a large, raced file, on a device with no fault.
- **Cause:** a large revision opens ahead of its download. The device counts as offline 3 s after it loses its gateway, and every fetch then failed.
  The check throttles both gateways for 6 s, and cuts all servers' power, once a minute. A file that nobody has opened goes back to its last whole revision, but a reader cannot.
- **Fix:** such a read waits until the outage is 70 s old, and as long for failing servers. So does a read of a file on demand, once its open file has read anything while connected. A pause ends it at once, and a device that has yet to connect does not wait.
- **What was rejected:** a longer grace for everything, which would stall opens that can go back, and the first read of each file on demand.
- **Cost:** when a laptop leaves its network, such a reader gets its error after 70 s and not 3, and a program that truncates the file waits behind it.
- **What is left:** a longer outage or a pause still gives `EIO`, as the manual says. The check excuses that only on a device that has lost bytes, so it can still object.
- **Tests:** `TestAFileOpenedAheadOfItsDownloadIsReadThroughAShortOutage`, `TestOnlyAReadOnDemandThatIsUnderWayWaitsOutAnOutage`, `TestAPatientCallWaitsOutAShortOutage` and `history/outage-of-a-minute-cuts-a-read`.
- **Too short:** the first fix waited 20 s, and not at all on demand. A cut of 55 s failed both readers of that script.
- **Tried and undone:** ten minutes instead of 20 s. A tester's `echo new >clip` then hung for as long behind the reader, probably because the kernel's truncation waits for a page that is being read. That was worse than the error.
