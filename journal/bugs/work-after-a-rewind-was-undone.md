# Work that followed a rewind was undone when that was repeated

- **Found by:** a tester (a model), on the real programs. The sixth release has it too.

| How it showed | Cause | Fix |
|---|---|---|
| After a rollback, a rename and a deletion of rewound files were undone, and an edit was a conflict copy | A repeat was known only by the fork, and a rollback has none | Its revisions carry the order's own time, which says what they are |
| So it was after a restore, if history had been dropped since | It was compared with the revision before, which the repeated drop had taken | It is compared with the lost rewind alone |
| An empty directory that was brought back after a rewind was lost | The repeat's deletion passed for a newer one | A repeat from before the work does not count |

- **Open** (`issues/late-repeats`): If the author connects after a rollback and before the repeat, its deletion or rename of a rewound file is lost. And after a restore, a device that missed a second rewind of its rename sends the name that the first had undone. Neither cause was traced further.
- **Tried, and undone:** The deletion answered the repeat of any earlier order, as it does a colleague's op. A tester added a second rewind that had undone the deletion, unheard of, and the file was then gone for everyone (`repeated-rewinds-let-a-laptop-delete-what-the-second-brought-back`). That answer would have to say where it first stood, so that later orders can refuse it.
- **Tests:** The scripts `rollback-undoes-what-followed-a-rewind`, `restore-undoes-what-followed-a-rewind-if-history-was-dropped` and `restore-loses-an-empty-directory-that-was-brought-back`.
