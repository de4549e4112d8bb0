# Guessers shut everyone out of a link

- **Showed as:** three addresses used up a link's 30 tries a minute, and the right password was then refused from anywhere. Behind a proxy one visitor was enough.
- **Cause:** all drew on one allowance, and the front knew only the proxy's address.
- **Fix:** a link has an allowance each for addresses that were last wrong, last right, and new. Strangers still get 30 together. A proxy on loopback names its visitor.
- **Rejected:** always taking the right password, since the refusals would then answer every guess. Making guesses wait, which holds a connection for each.
- **Left:** a guesser shuts out their own address, until 6 s after they stop. Ten new addresses a minute shut out newcomers. A browser that has given the password has a cookie, and is spared both.
