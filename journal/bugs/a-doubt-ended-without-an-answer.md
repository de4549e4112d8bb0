# A doubt of a gateway ended without its answer

- **Found in** [the refused work](../refused-work.md), which kept only the test.
- **How it showed:** a device that had been told to doubt its gateway did not find it silent.
- **Cause:** anything that arrived ended the doubt, though it had been sent before the gateway fell silent. The watchdog then dozed until the next beat was due.
- **Fix:** it does not doze until a pong has come.
- **Test:** `TestADoubtOutlastsWhatThePeerSentBeforeItFellSilent`.
