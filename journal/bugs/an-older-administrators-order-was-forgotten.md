# An older administrator's order was forgotten

- **Found by:** A tester (a model), with `older-administrators-order-is-forgotten.py`.
- **Showed as:** An upgraded cluster obeyed `folder empty` from the fifth release's program, and a restore brought the files back.
- **Cause:** The command logs its own order, and that release's knew of no log.
- **Fix:** A shard refuses an administrator's commit that has no time of sending, as only that release's lacks. So its `empty` and its rewinds fail before they change anything, and say to upgrade.
- **Still open:** Its `drop-history` makes the very calls that the sixth release's makes, up to the drop itself. Refusing it would refuse the last release's too, in the midst of an upgrade.
  Marked test: `issues/failing-restores/older-administrators-drop-is-forgotten`.
