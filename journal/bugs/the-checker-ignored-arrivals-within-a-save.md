# The checker ignored what arrives within a save

- **Found by:** five minutes at peak on [the reference fleet](../fleet-with-admission.md): 3 of 2.4 million saves, on a device whose saves took 30 to 200 ms each.
- **Showed as:** two creations that "failed for no cause" with EEXIST, and a save that "became a conflict copy without cause".
- **Cause:** the checker took a save for one instant.
  - The application finds a name free, and then creates it with `O_EXCL`. A colleague's move to that name arrived in between, 108 and 1 ms after the start. EEXIST is the right answer.
  - An editor read `f`, a colleague's move of it to `g` arrived, and the editor's rename made a new `f`. The colleague deleted `g`, and the device's own earlier edit brought it back as `f`. Two files wanted one name, and both were kept.
- **Fix:** each is allowed only if that device is recorded as hearing of such a revision between that save's start and end. The tests show that a moment earlier or later still fails.
- **Rejected:** having the application try again on EEXIST. That would also hide a name that blinked.
