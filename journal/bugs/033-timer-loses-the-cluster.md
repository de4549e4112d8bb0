# The backup timer lost the cluster as metadata servers were replaced

**Found by** a model testing the operator's tools.

**How it showed.** After all three had been replaced in turn, a second administrator's directory reached none, though it had been used after each step.

**Cause.** Only the directory that changed the servers saved their addresses.

**Fix.** Every command saves them when it checks in.

**Cost.** None.

**Test.** `TestAnAdministratorsDirectory`.
