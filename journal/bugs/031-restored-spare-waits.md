# A restored server's spare settings waited for ever

**Found by** a model testing the operator's tools.

**How it showed.** A copy of a metadata server's settings, as `restore init` wrote them, was run with no data long after the restore. It waited for `restore load`, which said that no restore was under way.

**Cause.** Only a marker in the settings directory said that the load was over, and the copy was older than that.

**Fix.** While it waits it watches the map, which its peers send it. A restored cluster gets gateways only after its load, so a map with one makes the server join as a lost disk.

**Cost.** None.

**Test.** `TestARestoredServersSpareSettingsStopWaitingOnceTheClusterIsOpen`.
