# A half left through tee, on an old kernel

- **Showed as:** In `producer | tee >(cat >f)` the producer was killed, and its half replaced the colleague's good file. The client ran as on Linux 6.8, at a load near 220.
- **Found by:** One of two full runs of the tests.
- **Cause:** Not traced. The row `an exception in a loop before tee` [once failed alike](stump-before-tee-left-once.md), when a step was collected between two looks. Whether the sixth release has this one is not known.
- **Fix:** Open.
- **Marked test:** The row `killed before tee and >(…)` of `TestOnlyWhatAProgramEndedOnPurposeSyncs`, as on Linux 6.8 only. Nobody else has checked that mark.
