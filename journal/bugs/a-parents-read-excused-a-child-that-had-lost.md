# A parent's read excused a child whose save had lost

- **Who found it:** a model that tried the faults which the journal admits.
- **How it showed:** a child's save lost a race, its parent read the winner, and the child's old text replaced that in silence.
- **Cause:** a child's save was its own only if it was stale when it was made.
- **Fix:** each is also noted apart, and becomes the child's own once a conflict copy holds it. The note outlasts the client.
- **Rejected:** making every save the child's own. A worker that is handed fresh text would then make a conflict copy after each colleague's save.
- **Test:** `TestAParentsReadDoesNotSpeakForAChildWhoseSaveLost`, which has that worker too.
