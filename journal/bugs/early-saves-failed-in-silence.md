# Saves that left early failed in silence

- **Showed as:** Whole pictures and empty files left though their programs failed, some with no mark. `b510e50f` held them.
- **Found by:** Comparing the two builds' rules term by term.
- **Cause:** The glance skipped every reason to wait, and not only the two that a healthy program has too. Its mark lasted 250 ms by the clock, where the wait had been 250 ms of processor time. Nothing followed an empty file.
- **Fix:** A save is spared only if its one program is in plain sight and shows no sign of ending. It is then followed by the old rule itself, so its mark covers just what that would have held.

| `b510e50f` held | Can it be told when it leaves? | Now |
|---|---|---|
| A picture from a program that is hidden, lingers (Java, rsync, aria2c), is a shell, has sent its errors there, shares the file, or has dropped a signal handler | Yes | Held |
| One that was written with a gap | Yes | Held |
| One whose program computes for up to 250 ms, over up to 2 s, and fails | No: a renderer begins its next frame | Marked |
| A shorter one whose program rests, and fails within 250 ms | No: an editor has saved | Marked |
| An empty file that is open for writing as its 5 ms end | Yes | Waits 400 ms |
| One that is still queued when its filling begins | Yes | Taken back |
| Blender's, if that fails within the same 250 ms of work | No: it renders the frame | Marked |
| One whose filling begins within 400 ms and is cut off, also by the client's death | No: a placeholder | Marked, however late the filling begins. No byte of that leaves |

- **Weighed:** Taking output after the close, such as a traceback, for a sign. Blender prints a line after each frame. Marking a placeholder as its filling begins needs no stored flag, but gives every healthy frame a marked revision.
- **Tests:** `TestASaveThatLeftEarlyIsMarkedIfTheWholeWaitWouldHaveHeldIt` has each pair of histories side by side. It replaces a test which asserted that a starved program's failure is *not* marked.
  Also `TestWhichSavesLeaveWithin30Milliseconds`, `TestAFileThatItsFormatProvesWholeGetsOnlyAGlance` and `TestAPlaceholder…`.
