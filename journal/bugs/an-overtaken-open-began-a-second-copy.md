# An overtaken open began a second conflict copy

- **Who found it:** the independent check, in a second run of seed 9464. Three saves went into one conflict copy, and the fourth, an append, began another.
  [The model of overlapping saves](a-save-that-awaited-its-program-lost-its-turn.md), given appends and slow downloads, showed the like in 3 of 3,000 seeds. The record does not prove that this was its cause.
- **Cause:** a name can show a save that has lost, beside that save's copy. When the winner replaces it, its writers are told to continue the copy.
  Only handles that were open by then were told, and not an open that had already found the file.
- **Fix:** the replaced file continues the copy, unless a program has it open for writing without having read it. One of the three seeds is left.
- **Cost:** none.
- **Test:** `TestAnOpenThatTheWinnerOvertakesContinuesTheCopyThatItsNameShowed`, which failed before.
