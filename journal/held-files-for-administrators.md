# Held files, as administrators see them

## The problem

A render job wrote a whole frame and then exited 1. The frame was held, as it should be. But `status` was headed "up to date", and `device list` and `cluster status` showed nothing, so the node could be recycled with the only copy.

## Where the list lives

None of the rejected options was built.

| Option | Why not |
|---|---|
| The gateway asks, as it does for lag | The answer goes with the connection, and the device that matters has gone |
| An incident for each hold | Incidents are events. Nothing ends one when the file is accepted, and three make a device sick |
| **The device sends its whole list when that changes, and the control group keeps the last** | A list is a state, so any later one mends a lost one. An unchanged list costs one read, at each connection, and no command |

A list is sent again each minute until an empty one has been repeated, since a delayed copy could replace a newer one. `wait` and the client's stop send it first.

## Accepting from afar

The order is a field of the stored file, so it waits for a device that is away, and is audited in the same command. It names a version: the draft, its size and its time. Otherwise an order for last night's whole frame would publish this morning's half.
It goes through its own entry to the core, since `vouch accept` also publishes open and once-ignored files, which only the device's person may choose.

An accepted file stays listed until it is acknowledged. At first it left the list once it was queued, which for a large file said "safe to recycle" minutes early.

Revoking a device does not end this alarm, as it does the others: a farm revokes a node just when the frame is lost.

## Wrong guesses

- That any listed problem should change the heading of `status`. One name that Windows does not allow then had every member "need attention". Only a problem that lasts, and is about syncing, does.
