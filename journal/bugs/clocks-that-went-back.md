# A rewind picked the wrong moment after most clocks had gone back

- **How it showed:** With one revision dated a day ahead, a rewind undid good work from before its moment, and said nothing.
- **Cause:** It bisected times that did not grow.

Take a log dated 09:00, tomorrow 09:00, 09:01, 10:01, and a rewind to 09:02.

| | One history | The other |
|---|---|---|
| The second revision | Was saved at 09:00:30, by clocks a day ahead | Was saved the next day |
| The last two | Are dated rightly | Are dated a day behind |
| To undo | The last | The last three |

The log cannot tell these apart, but it does show that there is a doubt. So this is a mark, and no limit.

- **Fix:** An entry carries the latest earlier time, if that is after its own. The greater of the two grows, so bisecting finds exactly the first revision that is dated later. A revision behind that one which is dated by the moment is believed if it also follows the history before, and otherwise those between are. The plan names the files whose side is in doubt.
- **Cost:** Nothing while clocks go forward. Jumps from before format 6 are searched as they were.
- **Test:** `TestARewindFindsItsMomentAfterMostClocksHaveJumped`, `TestARewindFindsItsMomentAfterMostClocksHaveBeenSlow`.
