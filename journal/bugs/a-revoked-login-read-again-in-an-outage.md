# A revoked login read its files again in an outage

**How it showed.** A hosted device was revoked, and its share went empty. With the gateways paused and the host restarted, `smbclient` read its files again. So did a disabled person's.

**Cause.** Folders were hidden only while the connection's latest error was a refusal.

**Fix.** A refusal is kept in the device's state, and ends only when the cluster lets the device in. Hiding every login's folders until it has connected would stop honest work in an outage.

**Test.** `TestARefusalOutlastsOutagesAndRestarts`.
