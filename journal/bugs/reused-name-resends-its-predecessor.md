# After a restore, a new machine sent a stolen one's harm again

- **Found by:** A model testing the operator's tools.
- **Showed as:** A stolen laptop ruined 50 files, and was revoked. Its replacement got the same name. After a restore to before the harm, the replacement committed all 50 ruined files.
- **Cause:** A device took every revision with its name for its own work, also those in its first snapshot.
- **Rejected:** Going by the time of enrolment alone. A wrong clock would then keep real work from being sent again.
- **Fix:** A revision in a snapshot is a device's own only if its index knows the file or has a change queued for it.
  A model reading that fix showed the harm again after a lost index, which has no such trace. That now goes by the first certificate's time, kept in `owner.toml`.
- **Left:** A state from an earlier release has no such time, and after a lost index counts them all as its own.
- **Cost:** A machine that is installed anew does not send its earlier work again. Members keep that in quarantine.
- **Test:** `TestANewDeviceSendsNothingAgainForAnEarlierHolderOfItsName`.
