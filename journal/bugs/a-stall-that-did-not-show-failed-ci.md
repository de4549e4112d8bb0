# A stall that did not show failed CI

**Found by** CI, which refused `006a0dc3`.

**How it showed.** The script of a returning device beside a silent block server was marked to fail. On CI's machine the download took 9.1 s four times running, just inside the script's 10 s, so the mark counted as stale.

**Cause.** A mark on a script demanded its fault unless we had already seen it pass. We guessed that four tries would cover every race. They do not when the outcome follows the machine's pace, which is the same in all four.

**Fix.** A marked script may show its fault or pass. Any other verdict still fails, and so does an unmarked script's first wrong one. Marks in Go tests on a simulated clock still demand their fault.

**Cost.** A script whose bug is fixed by accident stays marked until someone reads the output of `-v`.

**Test.** `TestAMarkExcusesOnlyTheStatedFault`.
