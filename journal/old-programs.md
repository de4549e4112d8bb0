# Which old programs may connect

**Problem.** Each release had added a way around the one before: an empty answer where a call was not served, a second form of the news about access, a server that showed its previous certificate.
Several of those turned "cannot be known" into "nothing", and only the old releases' own programs could test them.

No release put its number on the wire, so the question was how to refuse one.

| Option | Verdict |
|---|---|
| A new protocol name in the handshake | It refuses the last release too, which a rolling upgrade needs |
| The build's name in the hello | It is "development" for anyone who built from source |
| **A device is refused if its hello lacks a field that the sixth release added** | The fifth and earlier ones show the reason, keep their saves, and send them once upgraded |
| **A server is not refused. A call that it lacks fails, and says that it needs upgrading** | That error existed already, beneath each fallback |

The sixth release's hello is the seventh's, byte for byte, so its devices still connect. `wire.CreditPurges` stays for them, since without it a purge crashes them.

What reads stored data stays, however old. So a cluster of any release can be upgraded by stopping all of its servers first, and a test does that from the third.
