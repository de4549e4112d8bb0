# `--undo` undid nothing, too little, or good work

- **Found by:** Models testing names, real programs and the console.
- **How it showed:** After a pause of 15 minutes it exited 0 and left 80 scrambled files. One deliberate deletion, 5 minutes before a burst or at any time in an offline spell, dated the harm, so good work was rewound. Of `x.locked` files made before `x` was deleted, the first 81 stayed.
- **Cause:** A run of harm ended by the time of commit, at one fixed pause, and earlier runs' counts were forgotten. A deletion is queued a moment after it is made, so it was dated after the files that replaced it.
- **Fix:** Runs go by the time of save, and a run of few files ends sooner. The stop keeps the earlier runs' counts: `--undo` shows their command, and exits 1 if they scrambled a file or destroyed 40. A commit's first deletion is dated no later than a file that its device has just saved under that name with an extension. `admin device discard --undo` also exits 1 if a file could not be put back. Undoing all the runs was rejected, since it takes the work between them.
- **Cost:** Three fields in `Brake`, under format 5, and one short scan for a commit that deletes a colleague's file. A deliberate deletion less than 3 minutes before a burst still dates it.
- **Tests:** `TestAStopRemembersWhatGotThroughBeforeAPause`, `TestADeletionByHandDoesNotDateALaterBurst` (brake), `TestHarmBeginsWithTheFileThatReplacesTheFirstDeletedOne` (meta/folder).
