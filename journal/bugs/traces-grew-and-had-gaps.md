# Traces grew without end, and had gaps

- **Found by:** A model that was asked to break [stored traces](what-came-of-a-held-file-was-forgotten.md) and [tags](a-button-acted-on-what-it-had-not-named.md). The first row came with that fix, and the sixth release has the rest.

| Showed as | Cause | Fix |
|---|---|---|
| Each 500 rows that were added to a held file and read cost 75, 180 and then 287 MiB of writes | A trace for each state, and a whole spare copy for each change | A draft has 8, and the smallest stands for the rest. The copy waits a second or more. It is now 5 MiB, and was 4 before there were traces |
| `git stash pop` published a half that git had merged or converted | Version control was excused from the comparison of words | Not if a stash shortens the file to near the stump's size. Likeness alone held a healthy edit (`TestAHealthyEditComesOutOfAStashThoughGitHasSeenAHeldAppend`) |
| A file that was stashed or copied while open came back unheld, also after a crash | Its bytes were taken only at its verdict | They are stored at the read, and count from the verdict |
| Accepting one empty file freed a stashed namesake | It went by the name | It goes by the file's id |
| Keeping a conflict copy erased a later save unmarked, after an upgrade or a lost index | What the copy lost to was unknown, or taken to be what the original has now | Unknown counts as overtaken |

- **Tests:** `TestAHeldFileThatGrowsLeavesFewTracesAndNoStateEscapes`, `TestAStashedStumpThatGitChangesComesBackHeld`, `TestWhatWasReadOfAnOpenFileComesBackHeldIfThatIsTorn`,
  `TestAcceptingANamesakeFreesNoStashedStump`, `TestChoosingAConflictCopyAfterALostIndexCoversOnlyWhatWasRead`.
- **Cost:** Reading a file that another program is writing reads 128 KiB of it, and writes a row.
