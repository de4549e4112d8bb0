# Edit that cannot be moved fills the disk

- **Case:** A laptop with a crowded disk appends 72 MiB to a file of 96, in pages that have the sum of a page of zeros. Nothing fails. The disk has 230 MiB, so a save of 5 MiB must still fit, and both must reach the colleague.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `moveStep` admits the Apply counting on freed pages, and `wouldBeMissed` frees none.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/refused-for-room/edit-that-cannot-be-moved-fills-the-disk`.
