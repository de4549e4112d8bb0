# A repeated patch lost its mark, and a chmod

- **Who found it:** a model that tested [the fix for viewers](a-viewer-made-a-stale-patch-mix-again.md), which caused it.
- **How it showed:** a kill while the old revision was being fetched sent the mixed draft with no mark. And a `chmod` just after the close succeeded, and was in neither file.
- **Cause:** only memory said that a draft mixes two revisions. The `chmod` reached the inode that the viewer keeps.
- **Fix:** the reason is stored with the draft's other misgivings. That inode answers a change of attributes with `ESTALE`, so the kernel looks the name up again.
- **Cost:** the viewer's own `fchmod` fails.
- **Tests:** `TestAMixedPatchComesBackMarkedFromACrash`, `TestAChangeOfModeLooksAgainForARepeatedPatch`.
