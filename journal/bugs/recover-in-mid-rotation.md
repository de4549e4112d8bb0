# `recover` in mid-rotation left running servers out

**Found by** a model testing the operator's tools.

**How it showed.** The metadata servers were killed as a rotation took effect. About one time in ten `recover` then called a running server removed, or from a replaced authority, went on without it, and could exit 0 with the groups stopped.

**Cause.** The command learns of the new authority from one server's certificate before it has the list that admits the others, and they likewise. That passes within a moment, but it asked each server once.

**Fix.** It asks for three seconds before it leaves a server out, or gives up on an override, and exits 0 only once the groups have leaders. A server saves a map before it acts on its keys, and takes up one that a peer passes on without waiting for a majority.

**Failed first.** Repeating only the roll call: the override goes over another connection, and met the same refusal.

**Cost.** `recover` takes three seconds longer when a server is down. The script was run with two block servers, since a gateway with one is no longer ready.

**Test.** The race needs real processes killed within milliseconds, so only the script shows it. `TestRecoveryAsksAgainBeforeItGivesUp` has the rule.
