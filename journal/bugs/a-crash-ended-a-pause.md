# A crash ended a pause

- **Who found it:** a tester, a model, who paused to write an ignore rule before a private file could leave.
- **How it showed:** a crash, or an upgrade's restart, resumed syncing, and the file left.
- **Fix:** a pause is an empty file in the shared memory that outlasts the client. So it lasts until `vouch resume`, or until the machine restarts, which still ends a forgotten one.
- **Rejected:** the boot's id in the settings. A full disk could not store it, and an old copy of the state would bring it back.
- **Cost:** a script that pauses, restarts the client and expects syncing must now resume. Some of our tests did, and have gained that command and nothing else.
- **Later:** whatever emptied `/dev/shm`, as a last logout may, ended it too. So a second empty file, named by the boot's id, is among the notes outside the state directory. Either keeps the pause, and a start renews the other.
- **Test:** `TestAPauseEndsOnlyWithTheMachineUnlessItPersists`.
