# Cut block server reports lost blocks that are safe

- **Case:** `lost_blocks` counts blocks with no good copy, and a cut never costs a right answer. One of four block servers is cut off from the other three for longer than `replace_after`. Gateways and metadata servers reach all. Its census leaves out the servers that it has given up, and calls lost each block that it does not hold itself.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause:** `onNoServer` (`blocks/missing.go`) skips the servers that this one has given up, and is `sure` of the rest.
- **Fix:** A server says whom its count leaves out. If one of those answers the survey and is well, that count is taken as unknown.
- **Weighed:** A server alone cannot tell dead peers from a cut, and must still report a loss when they are dead. So its own metric still counts by what it can reach.
- **Test:** The script `cut-block-server-reports-lost-blocks-that-are-safe`.
