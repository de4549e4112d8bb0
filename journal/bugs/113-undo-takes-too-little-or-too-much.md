# `--undo` undid nothing, too little, or good work

- **Found by:** Models testing names, real programs and the console.
- **How it showed:** After a pause of 15 minutes it exited 0 and left 80 scrambled files. One deliberate deletion, 5 minutes before a burst or at any time in an offline spell, dated the harm, so good work was rewound. Of `x.locked` files made before `x` was deleted, the first 81 stayed.
- **Cause:** A run of harm ended by the time of commit, at one fixed pause, and earlier runs' counts were forgotten. A deletion is queued a moment after it is made, so it was dated after the files that replaced it.
- **Fix:** Runs go by the time of save, and a run of few files ends sooner. The stop keeps the earlier runs' counts: `--undo` shows their command, and exits 1 if they scrambled a file or destroyed 40. A commit's first deletion is dated no later than a file that its device has just saved under that name with an extension. `admin device discard --undo` also exits 1 if a file could not be put back. Undoing all the runs was rejected, since it takes the work between them.
- **Cost:** Three fields in `Brake`, under format 5, and one short scan for a commit that deletes a colleague's file. A deliberate deletion less than 3 minutes before a burst still dates it.
- **Tests:** `TestAStopRemembersWhatGotThroughBeforeAPause`, `TestADeletionByHandDoesNotDateALaterBurst` (brake), `TestHarmBeginsWithTheFileThatReplacesTheFirstDeletedOne` (meta/folder).

## Still open: `issues/undoing`

One of its four routes is fixed: `--undo` exits 1 and names the folder if the device is stopped in another too. The others were weighed, and not built.

| Route | Its healthy twin | Why not |
|---|---|---|
| A script overwrites its device's own files first, and those stay ruined | A build writes its outputs, and a mistaken `rm -r` follows at once | One's own overwrites count as no harm. Taking them in would undo the build, and exiting 1 would accuse it |
| A deletion by hand, or an edit of a tiny file that counts as harm, dates a burst 20 s later, and a good save is rewound | A script that is tried on one file and then run on all, or that starts slowly | A shorter pause leaves that file harmed with exit 0. Trimming the run only in the command leaves the alarm of damage standing after an undo |

The command prints the time from which it undoes, and history keeps what it took.
