# Two whole variants were called cut

A scene of several zstd frames had to have Blender's table, even if `pzstd` had packed it. A HEIF or AVIF picture in a `mini` box has no `meta`, and so seemed to lack its index.
Tests: `TestASceneThatPzstdPackedNeedsNoTable` and `TestAMinimizedPictureIsItsOwnIndex`, on constructed files.
