# Links began with a dead address

- **Showed as:** after `vouch admin web` had run for two seconds beside the real front, every link began with that trial's loopback address. By reading: with a wildcard certificate, the packaged service would have announced `https://[::]:443`.
- **Cause:** any guess at the address was announced, and replaced any other guess.
- **Fix:** a given address outranks a certificate's, which outranks loopback. The demo's counts as given. A front that cannot tell announces nothing, and says so.
