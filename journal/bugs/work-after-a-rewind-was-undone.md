# Work that followed a rewind was undone when that was repeated

- **Found by:** a tester (a model), on the real programs. The sixth release has it too.

| How it showed | Cause | Fix |
|---|---|---|
| After a rollback, a rename and a deletion of rewound files were undone, and an edit was a conflict copy | A repeat was known only by the fork, and a rollback has none | Its revisions carry the order's own time, which says what they are |
| So it was after a restore, if history had been dropped since | It was compared with the revision before, which the repeated drop had taken | It is compared with the lost rewind alone |
| The deleted file came back if its author connected before the repeat | Nothing answered a later revision of an administrator's | A deletion outlasts the repeat of an order that came before it, as it does a colleague's op |
| An empty directory that was brought back after a rewind was lost | The repeat's deletion passed for a newer one | The same test of time |

- **Tests:** The scripts `rollback-undoes-what-followed-a-rewind`, `restore-undoes-what-followed-a-rewind-if-history-was-dropped` and `restore-loses-an-empty-directory-that-was-brought-back`.
