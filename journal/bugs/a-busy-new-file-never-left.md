# A new file never left while its saves went on

**Found by** models testing the client.

**How it showed.** A job saved a new `.progress` every 50 ms, or `results.csv` each second after reading `.env`, or renamed each save out of an ignored directory. Colleagues got its markers and not the file, `wait` exited 0, and most saves were in no revision.

**Cause.** Each save began the wait anew, and none was kept that might hold ignored text.

**Fix.** A name that has been saved anew for 2 s is its file's for good, unless it says plainly that it is a working one. All its saves leave, in their turns.
One that might hold ignored text leaves only with a last save that is as doubtful: after those 2 s, or if only its shell has read an ignored file. Otherwise, if fsynced, it goes to quarantine, unless a reader of an ignored file replaced it, which was [fixed later](a-readers-fsynced-save-was-dropped.md).

**Wrong first try.** Every save counted. A tester then leaked a dump that was appended to `.dump` for 3 s, and the first draft of a `.env.example` that `sed -i` blanked. So edits in place never count, nor renames with no fsync,
and a save that might hold ignored text is kept only if it was fsynced and replaced whole: `TestWhatIsBuiltOrBlankedInStepsLeavesInNone`.
A save that its own program replaced also left, and so did the first of Vim's `:saveas .env.example`, `:%s` and `:w`.

**Cost.** A file such as `.out` that is rewritten for over 2 s, and then renamed, leaves under its first name too.

**Tests.** `TestABusyNewFileLeavesThoughItsJobKnowsIgnoredOnes`, `TestACopyOfASecretThatAReaderRedactsGoesToQuarantine`, `TestWaitCoversANewFileThatIsSavedAgainAndAgain`.

**Open.** Markers still pass a busy `x.tmp`, one that is built up in place or by a reader of an ignored file with no fsync, and a busy new file that is deleted or moved away before each save: `TestANewFileThatIsSavedAgainAndAgainLeavesWithEverySaveAheadOfItsMarker` is marked for the last two.
