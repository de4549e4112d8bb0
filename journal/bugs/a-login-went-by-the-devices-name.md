# A login went by the device's name

- **Showed as:** A frozen laptop's person was suspended and activated. `vouch login` thawed it, and its queue replaced 40 files. A revoked laptop's login took its replacement's folders, and cut that off.
- **Found by:** A tester (a model), with `login-thaws-a-frozen-laptop.py` and `old-laptops-login-cuts-off-its-replacement.py`.
- **Cause:** The front believed the name that a state gave. A live name kept everything, and a revoked one was treated as a stranger's and lost its freeze and stops. The new key also escaped a wipe, which goes by the old one.
- **Fix:** A state signs the login's challenge with its key, and returns only as the device that has that key. It keeps all that is held against it (control format 5), and is refused while its wipe is outstanding.
  A device that awaits its login's token remembers its former key, so that a failed login can be repeated and an invited replacement is still safe.
- **Wrong at first:** I let a state with no key take a revoked name, and refused every key but the last. A second tester showed that an older `vouch login` still took its replacement's place,
  and that the right laptop was locked out after a restore, or after a login that could not store its certificate. A state now proves its pending key too, and a revoked name goes to any key that the group never saw end.
  A third tester then passed a wipe with such a key, so an order for the device's listed key stops the login too.
- **Weighed:** Sending the public key alone proves nothing, since neighbours know it. Letting the login carry out the wipe would repeat the client's work in a second program.
- **Cost:** A device that has lost its key needs a token, and an older `vouch login` cannot log in again. No device logs in again until every metadata server is upgraded.
  The control of `old-laptops-login-cuts-off-its-replacement.py` logged in past a wipe, so it now orders none.
- **Tests:** `TestALoginLiftsNoOrderAndTakesNoOtherDevicesPlace`, `TestWhichKeysReturnAsADevice`, `TestWhichWipesStopALogin`.
