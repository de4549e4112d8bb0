# Where the device's speed stands against its goals

[The changes](device-speed.md) are beside `451acebb` here, on eight shared cores at a load of 50 to 170. Each figure is one run, so only a factor of two means much.

| Work | Before | After | Goal |
|---|---|---|---|
| Untar, s, where a file system that does nothing took 1.1 and 1.3 | 15.0, 27.2 | 5.2, 9.3 | Twice that floor: missed |
| Until read elsewhere, s | 17.1, 29.3 | 7.8, 13.1 | About 5.3: missed |
| The servers' processor time for that, s | 10.7, 18.6 | 3.5, 5.7 | |
| `git clone`, s | 4.3 | 2.8 | About 1.3: missed |
| A build, s | 2.5 | 3.6 | About 1.6: missed. The client's processor time was 2.1 and 2.3 |
| A lone save, ms | 7.2, 14.2 | 9.1, 14.6 | Half of Syncthing's: missed. In one run that took 11.1, this build 7.8 and `b510e50f` 7.1 |
| Three devices 20 ms away, offered 2,000 saves a second for 6 s: saves uncommitted at the end | 5,630 | 3,130 | All carried: missed. At a load of 165 it was 8,287 |

The lone save shows no gain, though a sleep of 250 µs now takes 0.33 ms and not 1.17. One guess is that the older builds, which the machine's processes kept waking, had sharp timers by accident.
Twenty devices were not measured, and neither were SeaweedFS and JuiceFS.
