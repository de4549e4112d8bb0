# Directories that were turned inside out never moved on another device

- **Found by:** The independent check, with fresh seed 8310. The code is that of `4751ec8`.
- **Showed as:** One device kept 210 names at their old paths, and `wait` exited 0. It takes no fault: `mv d/x/a t; mv d t/in; mv t d`, heard of all at once.
- **Cause:** `a` waits for the name `d`, and `d` for `a` to come out of it. Such a circle is broken by moving one aside. But `d` waited for each directory between the two in turn, and only the last was remembered. That one was going nowhere, so the circle was not seen.
- **Fix:** It waits only for those that are to move, and is woken by the rest.
- **Failed attempt:** 150 seeds of 24 random moves did not show it. A search needs the inner directory to take the outer one's name, from two levels down.
- **Cost:** None.
- **Test:** `TestDirectoriesThatWereTurnedInsideOutArriveWhole`. After the fix, 4,000 longer stories passed too.
