# A reused name failed the metrics

**Found by** a model tester.

**How it showed.** Once a new folder had a deleted one's name, `/metrics` answered 500, so no alarm could fire.

**Cause.** Two series had the same label.

**Fix.** The second gets its rank after a slash, which no name has.

**Test.** `issues/untrue-commands`.
