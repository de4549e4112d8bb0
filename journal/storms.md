# Breaking the intake and the shorter fsyncs on real disks

## The problem

[The paths with fewer fsyncs](waits-for-the-disk.md) had met only the simulated disk, and [the intake](intake.md) no real power cut or full disk. A model that wrote neither tried to break them, with [a script](mount-floor/storm.py):

    journal/mount-floor/storm.py [--as-user] [--fs xfs] --seed 9 --rounds 30 ./vouch

One device's state is on an ext4 or xfs image. In each round up to three of `tar`, `cp -a`, `rsync`, `git checkout` and `rm -rf` work on 150 to 900 files.
Up to six programs save, patch, rename and delete, with an fsync of each change, and log what they were promised. A colleague saves 30 times a second, also into the programs' directories, and a reader follows that. Three rounds in ten are paused.

A power cut shuts the file system down, kills the client, its guard and the programs, removes the device's shared memory, and gives the namespace a new boot id.
**The client then starts with its gateways stopped,** since the servers would hide a lost save. All promises are checked there, and again on both devices once they have synced. Last, each program runs again, and must leave its tree on both.

## What was tried

154 rounds were judged, half of them as an ordinary user, with 18,204 promised changes, at a load of 200 to 700. **No promised change was lost in silence, no half file reached the colleague, and no arrival was taken back.**

| Fault | Rounds | What it cost |
|---|---|---|
| A power cut, with or without the file system's log; or a second one during recovery | 47 | Files with no fsync, torn or gone. The change under way, held |
| A cut, and 1 or 512 bad bytes in the index's last changes, the witness's header or tails, or the anchor's note, where the file had such a place | 23 | The same. Two more rounds lost the index: see below |
| A kill, or a second one during recovery | 12 | Each program's last file, held |
| A full disk, alone or with a kill or a cut | 36 | Programs got errors. What they had closed arrived, or `status` named it |
| A kill or a cut, and the index of a second or two before, with or without its witness | 16 | Noticed in the 15 that had changed anything. Unsent saves were in quarantine |
| The right to write ends for up to 2 s | 10 | Programs got errors |
| The colleague moves the programs' directories away and back | 10 | The same |

22 more rounds at `170a0e83`, 20 of them as an ordinary user, lost nothing either. The script caught both faults that we planted, in their first round: an fsync of a directory that does nothing, and one of a draft that skips its bytes.

## What it found

**The witness had the changes, and did not mend them.** It lent its tails only to an index that already passed for current. On the simulated disk the header and the anchor often lag at a cut, and on a real one they had not.
So both rounds with rot near the end of `index/main` rebuilt the index: the folder gave `EIO` offline, and unsent saves went to quarantine. Now the tails also extend an index that ends in damage, and four such rounds of four lost nothing.
One that is whole and behind is still rebuilt, since the files that it names may have been put back with it. A torn backup passes for rot, and a test shows that this loses nothing in silence either.
Rot before the last two syncs, which the unsynced spare copy lacks too, still costs a rebuild.

Seven other things stopped the script. Each is a stated rule, and the script now allows for it.

| Seen | Rule |
|---|---|
| Random bytes set off the brake | It approves them |
| After a cut, `status` lists unsynced changes as undone, and blames a lost index | Their notes lie on another disk, which was not cut. The changes were undone |
| On a full disk, an arrival gives `EIO` offline | It is kept on demand |
| A crash leaves `tar`'s last file held, though whole. Something reads it, and the same file is held when it is unpacked again | Nothing tells that from an archive of the held file |
| `rsync -c` skips such a file, which stays held | `status` names it |
| A deletion that was fsynced is undone after a cut | Its program's latest output was never finished. `status` says so |
| A file with two fsyncs is held if its program fails straight after the close | One that syncs as it goes also closes when an error unwinds it. The rules' table had said "fsync and close", and now says "once" |

## Not tried

A shutdown loses whole pages of the cache, and neither tears a sector nor reorders writes; the simulated disk does both. No file here is over 300 KB, and the servers never fail.
