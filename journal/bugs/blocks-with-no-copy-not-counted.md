# `cluster status` was content while blocks had no copy

**Found by** a model testing the operator's tools.

**How it showed.** Three block servers' disks were replaced at once. `fsck` found blocks missing, and `cluster status` still exited 0 with `lost_blocks` 0.

**Cause.** Only the holder of a *bad* copy counted a block as lost. One that nobody holds was nobody's.

**Fix.** A block's first home notes it when a read or `fsck` finds it absent there. Every two seconds it asks whether the block is retained, and whether any server has it. After two rounds with no copy it counts as lost, until it is back or no longer needed. The list outlasts a restart.

**Left.** A loss that nothing has asked about is not counted. Nothing compares all retained blocks with the disks unasked: run `fsck` after losing more than one.

**Cost.** A few questions while blocks are missing.

**Test.** `TestABlockThatNoServerHasCountsAsLostUntilItIsBack`.
