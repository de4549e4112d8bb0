# What cannot be known after something goes back

Each limit is two histories that leave the same bytes wherever Vouch can look, and that need different answers.

## Every server is rolled back

| Harmful | Healthy |
|---|---|
| The servers stop, and their disks are copied | The same |
| They run for a day, and take saves | They stay off for a day |
| The copies are put back, settings included, and start | They start |

Every disk and clock is the same. Refusing to start would stop every healthy restart, and recover nothing.
The first device that saw the lost day ends the doubt: it raises the alarm, its commits are refused until it has followed, and it sends its work again. If the settings stay and the map has changed, the servers raise the alarm themselves.

## A device's whole disk goes back

| Harmful | Healthy |
|---|---|
| The machine stops, and its disk is copied | The same |
| It runs offline, and a file is saved | It stays off |
| The copy is put back, and starts | It starts |

The state and the notes in `/var/tmp` went back together, and the servers never heard of the save. Telling them of unsent work would help only while connected, when the work itself leaves within moments.

## A device shows an older revision while offline

| Harmful | Healthy |
|---|---|
| The disk is copied while the file is at revision 1 | The same |
| Revision 2 arrives, and is read | The machine is off as revision 2 is saved |
| The copy is put back, and starts offline | It starts offline |

Showing nothing until it connects would take offline files from every healthy laptop. If the index alone goes back, the rest of the state shows it, and reads fail until the device connects.

## An author is absent after a restore

| Harmful | Healthy |
|---|---|
| Ana moves a file, and Ben sees it and closes his laptop | The same |
| Ana does nothing more | Ana moves it back |
| The cluster is restored, and only Ben connects | The same |

Ben and the servers hold the same in both. Repeating the move is right in the first and undoes Ana's last word in the second, which [we saw when members relayed moves](bugs/030-restore-undoes-rewinds-and-moves.md).
So the move waits for Ana. Her content is safe either way, in Ben's quarantine, and `status` names it. Ben sees the older revision meanwhile for the same reason.

## A state directory is destroyed

This needs no twin: unsent bytes were on that disk alone. The notes outside it name the files.
