# A rename or a move dropped a container's volume, now and then

**Found by** a full run of the tests.

**How it showed.** After `folder rename`, what a job wrote to its private volume reached a colleague: in 5 of 40 runs of the script, 16 at a time. With a program on the host looking for the new name, it came at the first rename or move in 4 of 4.

**A wrong guess.** Its mark had once been removed because it passed three times, with no change to the product.

| Cause | Fix |
|---|---|
| The old name only expired, but the new one was dropped. If a lookup had already moved the directory there, that unmounted all beneath it | Both only expire |
| The kernel was led to moved directories in any order. After `mv a b; mv c a`, looking for `c` first dropped the old `a` | It is led to them in the order of their moves |
| A program asked for a folder's expired old name before the kernel had moved it | A folder's names expire only afterwards |
| A tester, a model, found that `mv job old; mkdir job`, caught up in one go, dropped the old name for the newcomer's sake | Until the kernel has made a move, any notice about its names only expires them |

**Cost.** A renamed folder keeps its old name for a moment, and at most a second.

**Tests.** `contracts/move-drops-a-private-volume-beside-a-listing`, `contracts/new-name-in-a-moved-directorys-place-drops-a-private-volume` and `contracts/folder-rename-drops-a-containers-private-volume`.

**Open.** The third cause stands for a directory within a folder: `contracts/move-drops-a-private-volume-whose-old-path-is-asked-for` is marked, and shows within 13 moves.
Its old name must expire first, or a marker would pass it, and the kernel drops a name for every answer but the same node, `EINTR` and `ENOMEM`. Two directories that swap names meet the same.
