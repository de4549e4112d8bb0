# People and groups

## The problem

Vouch knew only devices. In a model's trial as a customer, 420 people took 3,720 grants and 1,020 tokens, and offboarding was a `grep` on names.
The figures here are from a machine that other work kept at a load of 100 to 200, with every server and client on eight of its cores. So trust processor times before waits.

## Where a group's grant lives

Only the chosen option was built.

| Option | Why not |
|---|---|
| Write each device's grant, and keep groups as a convenience | 15,000 keys and as many stored decisions for one change. The widest of several grants needs the sources anyway |
| Give gateways the whole directory | Each would hold 120,000 devices, with a second copy of the rule and of its recovery from a restore |
| **One key for a grant, and a device's folders worked out when its gateway asks** | A read costs a few short scans more. A commit reads nothing new |

A user or a group is one more kind of name in the tables that devices had, so the decisions that outlast a restore came almost free, and an upgrade converts nothing.
That name holds a drawn id, since providers rename people, and a leaver's name comes round again.

A grant's end is applied twice. Each read leaves it out by the clock, which covers a start and a restore. The leader then deletes it by a command, which is how gateways hear.
Gateways' own clocks would have saved the command, but no majority checks those.

The person's name is stamped on each revision. Looking it up by device would cost no bytes, and would credit a laptop's past to its next owner.

## Telling the gateways

A change used to void a device's whole access until it had been read again, and a removal did that to every colleague: see [that bug](bugs/removals-stalled-the-rest.md).
Now a watch names the devices and the folders that they may have lost, and only those folders are withheld.
Naming only the group, for gateways to match, was rejected: a device whose read is in flight has no groups to match by.

`go run ./test/peoplebench` has 40,000 people, 120,000 devices and 24,000 folders. 5,000 of the group's devices are connected, and save 200 times a second in other folders.

| | The last device knows after | Their saves' p99 in those 5 s | With no change |
|---|---|---|---|
| All read at once | 1.0 to 1.5 s | 201 to 671 ms | 18 and 569 ms |
| **Spread over 200 µs a device, and 3 s at most** | 3.1 s | 58 to 158 ms | 72 and 121 ms |
| The same, with all 15,000 connected (`-online 3`) | 3.1 to 3.3 s | 103 to 820 ms | 49 to 132 ms |
| That again, in a studio of 6,000 | 3.1 to 3.2 s | 97 to 729 ms | 127 to 287 ms |

The goal is a p99 that at most doubles. The third row misses it, and the fourth shows that this machine cannot tell: it needs a quiet one. A gateway with 7,500 devices used half a core meanwhile, and the three metadata servers 4 to 7 s for each change, in either studio.

A loss is in force as soon as the watch returns, in both. The price of spreading is that someone who keeps the folder by another grant waits up to 3 s in that folder.
Gains were withheld too at first, for no reason.

With `-cost -group 400 -rate 800`, a save by a person's device took the servers 2,446 to 2,698 µs, and one by nobody's 2,347 to 2,649. The means of seven turns differ by 2.6%, which is within the noise.

## Restores

The seeded test keeps a plain model, in which a restore gives the least of the backup and the last decision. It found two faults in the design.

- **Deleting was at first only the removals that it implied.** A deleted group came back with its people and no folders, and the next grant to it let in someone who had since been deleted. A deletion is now a decision of its own.
- **Repeating that deletion revoked the group's token as a decision of today,** which beat the lost, later one to revoke its nodes too. What follows from a repeated decision is now no decision.

Once the model was wrong. A backup that is taken after a restore remembers what the earlier backup allowed, so a later grant may come back with it.

A farm's nodes are revoked by one decision on their token. One for each node would fill the lists that devices keep, and would miss those that were forgotten and then restored.

## Folders

| Deleting by | Why not |
|---|---|
| Committing a deletion of every file, and letting retention do the rest | It needs no `gc`, but takes minutes, can stop halfway, races with members' removal, and needs a rewind to undo |
| **Taking away the name and the members** | One command each way, and no file is touched. The room waits for an administrator's `gc` |

Renaming looked like one line on the device, which could already rename a removed folder, and its first test passed. Tried by hand, it left the old plain copy, and counted each new link as a repair, so every member became sick.
The mirror now marks the name that a folder has left, as it marks any place that may be wrong.

## Left

- A list of restrictions that only a replaced authority signed shortens no grant, and revokes no farm's token or node. Administrators' copies do.
- A client hears whose it is in each welcome, and does not store that. After a start offline, its own lines in `vouch watch` and the copies that it names have only the device.
  So has a mark about a colleague's save that is over 32 revisions back.
- A node's unsent saves do not keep it from being forgotten, since no server knows of them.
- A command of 20,000 steps takes the control group about a second, of the 4.5 s of a lease.
