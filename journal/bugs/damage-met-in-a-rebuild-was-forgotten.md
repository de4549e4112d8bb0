# Damage that was met during a rebuild was forgotten

- **Found by:** timing repairs in [rehearsals of the day](../the-day.md). One of 3,500 took 36 s, and the next slowest a few. That run kept no names, so this cause was read from the code, and then shown by a test.
- **Cause:** no repair may run while a folder's index is rebuilt, so such a report was dropped, as if the rebuild would find the damage. But a rebuild reads only the files that the index does not explain. The file stayed damaged until the next read or scrub. No program got a wrong byte.
- **Fix:** the report waits for the rebuild's end.
- **Test:** `TestDamageThatIsMetDuringARebuildIsRepairedAfterIt`.
