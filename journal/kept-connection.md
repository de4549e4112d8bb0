# Keeping the mount's connection through a restart

**The problem.** After a restart of 0.2 s, a container's volume, a shell's directory and every open file gave ENOTCONN for good. And the end of a
[hidden program's lock](bugs/locks-end-with-the-client.md) could only be guessed. All belong to the kernel's connection, which ended with the client.

## What was built

The guard's shell holds the descriptor, and `exec`s the client's own program as a keeper when the client has gone. The next client borrows the descriptor
as soon as it has the state's lock, so programs wait through its recovery, and ends the keeper only when it is ready to serve.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who keeps it | The guard, which stays a shell until it is needed | A Go process from the start: a second runtime beside every idle client. systemd's descriptor store: nobody would answer after a crash, so the [wedge](bugs/090-a-mount-through-a-link-could-not-unmount.md) returns, and it does nothing without systemd |
| How a restart is told from a stop | SIGHUP | SIGUSR2: the fifth release ignores it, so the first `systemctl restart` would hang for 90 s. Executing itself again: no help after a crash |
| After SIGTERM, which must unmount | Root mounts the same connection again. Another user's keeper stays only to see locks end | Serving two connections at once: every notice would go twice |
| What the kernel knows | A ledger in shared memory, written before each answer | A list made at a clean stop: nothing after a crash. Probing every old number: a run can use a hundred million. Directories alone, with the folders' names dropped: that unmounts whatever a container has mounted inside. A log with compaction: it needs the core's lock for as long as there are nodes. `NOTIFY_INC_EPOCH`: Linux 6.16 only |
| Old numbers | The core renumbers the directories and open files that it finds unchanged. Each run counts from its own base | A table that translates: 35 calls would each need it |
| Requests that a killed client had read | The keeper has them sent again and refuses them, so none is done twice | A cloned descriptor, whose close fails them on any kernel: it also loses a RELEASE, and so prolongs a lock |
| A write that spans the restart | It goes on, and is held | Publishing it: a producer that dies between two clients is seen by neither, and `producer \| cat >f` then ends well. Failing it: a frame that took hours is lost where a person could have accepted it |

Only the rejections of the first prototype were measured; the rest are reasoning. A lookup, an open, a close and a forgetting cost 0.75 µs together in the ledger, on a shared machine
(`go test ./internal/device/tether/ledger -bench OneFile`), and a name of up to 40 bytes takes 96 bytes of shared memory while the kernel has it.

## Wrong guesses

- That names need not be recorded, since a stale node gives ESTALE and the kernel then looks again. It does not for `mkdir` or `O_EXCL`, which fail with EEXIST without asking.
- That a database needs only its own handle to fail. Its log has no lock, and would have gone on taking writes with the locks gone. So its program loses every writer.

## Marks after a restart

Copying 1,500 files of 3 kB through three restarts held 3 and marked 330 to 1,180, by `cp`, `tar`, `rsync`, Python and a shell's loop. Every mark was that of a job's marker. We kept them:

| Way to spare them | Why not |
|---|---|
| None for this kind of hold | Colleagues lack the held file all the same, so the job's `DONE` would tell them something false |
| Only on the job's last file | A tree of shots has a marker in each directory |
| Publish the file that spanned the restart | That removes the cause, and is the first item below |

## Databases across a handover

SIGHUP gave every SQLite program EIO, even an idle one. Locks on bytes are now bequeathed as the client stops, and not as they are taken, so a crash still ends them.
The next client recovers the database as after a kill, and counts the program's handles as SQLite opening it again with its journal. So it syncs at its close, and is not held for spanning the restart.

- Companions are sealed at the stop. Recovery sealed them anyway, and the ledger then did not know their bytes. Going by size alone could have taken an older save for them.
- Journals and then databases are synced. Without that, one with `synchronous=off` was held, and left a copy in quarantine at each restart.
- No lock on bytes passes while any database has stepped aside or has a kept path. Its programs would find another revision's journal.
- Two writers commit through eight handovers, in four modes, in `TestBusyWritersOfADatabaseLoseNothingInHandovers`. A program with LMDB open still dies of SIGBUS, as before, since recovery empties its lock table.

## Left

- A log that a service keeps open is held after each restart. Handing `finished.Use` to the next client would publish a lone writer's file, but not a pipeline's.
- After SIGTERM a working directory has no path: it is in the detached mount, which the kernel cannot attach again, nor move aside under a shared parent. Leaving a busy mount in place would mend that, but a stop must unmount.
- Kernels before 6.9, and systemd itself, were not tried: the units are checked only for their commands.

[kept-connection.patch](kept-connection.patch) is the first prototype.
