# Cut block server reports lost blocks that are safe

- **Case:** `lost_blocks` counts blocks with no good copy, and a cut never costs a right answer. One of four block servers is cut off from the other three for longer than `replace_after`. Gateways and metadata servers reach all. Its census leaves out the servers that it has given up, and calls lost each block that it does not hold itself.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `onNoServer` (`blocks/missing.go`) skips the servers that this one has given up, and is `sure` of the rest.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/untrue-status/cut-block-server-reports-lost-blocks-that-are-safe`.
