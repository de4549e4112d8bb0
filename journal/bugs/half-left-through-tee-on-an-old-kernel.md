# A half left through tee

- **Showed as:** In `producer | tee >(cat >f)` the producer was killed, and its half replaced the colleague's good file. The client ran as on Linux 6.8, at a load near 220.
- **Found by:** One of two full runs of the tests.
- **Cause:** `cat` opened the file while `tee` was still a fork of its shell. A shell's input was not followed, and the second search was skipped since a feeder was known.
  A slow argument, as in `tee >(cat >f) $(sleep .15)`, shows it every time. The kernel was a wrong guess: it has no part in it.
- **Fix:** A shell's fork that has a pipe of its own has its pipeline followed.
- **Test:** The row `that with a tee that starts late` of `TestOnlyWhatAProgramEndedOnPurposeSyncs`.
