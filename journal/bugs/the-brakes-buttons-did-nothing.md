# The brake's buttons did nothing while work went on

**Found by** a model tester.

**How it showed.** "Send them" took the notice away and did nothing, if a file had been saved since it was drawn.

**Cause.** A button acts on problems whose words are unchanged, and the brake's count its files.

**Fix.** A stop is matched without its words.

**Test.** `issues/untrue-commands`.
