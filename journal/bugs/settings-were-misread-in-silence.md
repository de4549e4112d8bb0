# Settings and paths were misread in silence

- **Found by:** A model typing settings as people do.
- **Showed as:** `disk_budget = 200` was 200 bytes, and evicted every file. `"10 Mb"` was megabytes. `data = "~/vouch"` and `backup s3://…` made local directories named `~` and `s3:`.
- **Cause:** Each is valid to the library or the kernel, and nothing asked whether a person could have meant it so.
- **Fix:** One rule in `config`: a value with a likelier meaning than its literal one is refused, and the error says how to write either.
- **Rejected:** Expanding `~`. A server that had been running with that setting would come back with an empty disk. Refusing every bare number: the manual calls limits "bytes a second",
  so `upload_limit = 2000000` follows it, and its device would not have started after the upgrade. Bare numbers from 100,000 up stay bytes. `10mb` stays megabytes, since whoever types that is not minding case.
- **Tests:** `TestAMistakeIsNamed`, `TestUnits`, `TestAPathThatWasMeantOtherwiseIsRefused`.
