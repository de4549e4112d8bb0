# A stash freed a half that git had converted

- **Found by:** A model attacking [an earlier fix](traces-grew-and-had-gaps.md). The sixth release has it too.
- **Showed as:** With `eol=crlf`, `git stash pop` sent held halves with no mark, unless they came back shorter than the good file. `checkout -m`, `rebase` and `apply` sent even those.
- **Cause:** The good file has much the same words as its half, so only size told which of the two git was writing.
- **Fix:** A trace also sums its last 16 words. What version control writes to that file is marked if it ends with those, and has not the good file's size.
- **Test:** `TestAStashedHalfThatIsNoShorterIsMarkedThoughGitConvertsIt`.
