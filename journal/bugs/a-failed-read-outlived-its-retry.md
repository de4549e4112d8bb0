# A failed read outlived its retry

- **Who found it:** reading the code, after the independent check's seed 8612. That run's record was not kept, so this is a cause with just its symptoms, and not proven to be its cause.
- **How it showed:** a device replaced a file that only it writes. The save became a conflict copy, and the name showed the save before.
- **Cause:** a failed read takes back the reading that its open counted as, even of the device's own content. But most reads are the kernel's, ahead of the program,
  and the kernel repeats one that fails. The program then has every byte and has seen no error, and was still stale for good.
- **Wrong guesses:** a reused process or thread id, which both tables check for. A parent lost with some part of the state:
  `TestRandomLossesOfStateMakeNoConflictCopyOfASoleAuthorsSave` found nothing in 1,500 seeds, nor in 8,000 with delayed messages.
- **Fix:** a failure stands until the same open file has read every byte that failed, of the same content (`seen.Misreading`).
- **What was rejected:** ignoring reads into the cache, since nearly all are; and forgiving at any later success, since a program may skip a bad page.
- **What is left:** if another open file fills the cache meanwhile, the retry never gets here, and the copy is still made.
- **Test:** `TestAFailedReadMakesNoConflictCopyOnceItsBytesAreRead`. Its two healthy cases failed before.
- **Still open:** a tester, a model, showed that one real `EIO` on an evicted file sends every later save of its only writer to a conflict copy, so its markers stand beside old data.
  A load run gave six records with the symptom of [seeds 9801 and 9815](../refused-work.md#its-failed-seeds-on-main), which makes this their likeliest cause. Letting the save take the name with a mark would publish
  what a program made without its file, so that was not done. The script `history/failed-read-sends-a-lone-writers-saves-to-a-conflict-copy` is marked.
- **Marked:** `TestAFailedReadMakesNoConflictCopyIfAnotherProgramFillsTheCache`.
- **Weighed again, and not built:** the script and `TestAProgramThatCouldNotReadAFileDoesNotReplaceIt` play one history and want opposite ends: the device's own file is evicted, a read fails offline, and the program saves once connected.
  A copy only for a shorter save does not part them, since that test's harmful save is the longer. What is left is a fsync, which a program that starts again from nothing makes too. The sixth release makes the same copy.
- **No longer silent:** saving the file used to end the program's lack of it. Now only reading it does, or an acceptance, so its markers are held like all else that it saves. A shell's are not. The copy is still made.
