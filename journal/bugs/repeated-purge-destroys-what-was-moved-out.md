# Repeated purge destroys what was moved out

- **Case:** A payroll is in the wrong folder at the backup. Ana moves it to the right one, and it is purged from the wrong one, which leaves hers alone. A restore repeats the purge, and so destroys the only copy that it had loaded, without a word. HOW=cp copies it.
- **Found by:** A tester (a model), on the real programs. It repeats, and passes without its trigger.
- **Cause,** from reading: `purgeAgain` asks neither `MayDrop`/`Recalled` nor anything about copies. 4 of 4. Control (`empty` for the purge) right. v6 wrong too.
- **Fix:** Open. None has been tried.
- **Marked test:** `issues/copies-before-orders/repeated-purge-destroys-what-was-moved-out`.
