# A client that could not see programs took over a mount

- **Who found it:** the full tests, under heavy load. `TestAClientThatCannotSeeProgramsRefuses` hung, since its client ran.
- **How it showed:** with `hidepid`, an old kernel and few rights, a client must refuse to start: it cannot tell a killed writer from a finished one. It started if the last client's connection was still kept.
- **Cause:** the check stood before a new mount only.
- **Wrong guess:** that the check itself was racy. It refused 20 times of 20 in the hung client's own namespace.
- **Fix:** such a client borrows no connection, so it meets the check.
- **Test:** `TestAClientThatCannotSeeProgramsTakesOverNoMount`.
