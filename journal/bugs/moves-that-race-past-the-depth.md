# Of two moves that together pass 256 levels, the later is undone

**Open, and no fix is possible within the limit.**

- **Who found it:** a model reading the manual's limits.
- **How it shows:** two devices each move a deep directory, within the limit as they see it. The later move is refused and undone, and `vouch status` says why. No file is lost.
- **Why it stays:** for both to stand, the tree must pass the limit, on which every walk towards the root and every device relies. Moving the excess elsewhere would be a change that nobody made.
- **Test:** `TestRacingMovesThatTogetherGoTooDeepBothStand`, marked.
