# A login that was refused cut off a working device

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** `vouch login` with another `--mount` failed, but had ended the device's key. A wipe then ordered nothing.
- **Cause:** the token, which ends the key, was got before the flags were checked.
- **Fix:** they are checked first. A wipe takes the former key of a device that has yet to use its token.
- **Tests:** `failed-login-cuts-off-a-working-device`.
