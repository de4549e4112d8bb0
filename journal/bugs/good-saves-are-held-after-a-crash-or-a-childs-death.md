# Good saves are held after a crash, or an idle child's death

- **Who found it:** a model, reading the rules. The known issues said that both went to quarantine.
- **How it shows:** a save with no fsync that awaits its program is held if the client is killed. So is a mapped file that was fsynced and closed, if an idle child that had inherited the mapping is killed. Both stay in place, and `vouch accept` sends them.
- **Cause:** nothing tells how the first's program ended meanwhile, or whether the child had stored through its mapping.
- **Open.** No fix was tried: each has a harmful twin.
- **Tests:** `TestAClosedSaveThatAwaitsItsProgramOutlastsACrash` and `TestAMappedSaveOutlastsTheDeathOfAnIdleChild`, both marked.
