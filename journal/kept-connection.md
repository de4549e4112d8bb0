# Keeping the mount's connection through a restart

**Not built.** A restart breaks open files, working directories and containers' bind mounts. [Locks](bugs/locks-end-with-the-client.md) were mended without it.
[kept-connection.patch](kept-connection.patch) is a prototype of the package, `device/tether`, with a toy client in one process. Nothing calls it.

## What its test showed, on Linux 7.3

- While another holds the descriptor, programs wait for the next client, and a directory's lock holds.
- `NOTIFY_RESEND` brings back the requests that the last client had read, with the top bit of their ids set.
- INIT does not come again, so the protocol's version has to be handed on.
- A mount that was detached without force still tells of closes. That would give the exact end of a hidden program's lock.

## The design

| Part | Plan |
|---|---|
| Keeper | Replaces the guard's shell. It lends the descriptor over a socket in the state directory, resends when the client ends, and refuses requests if none returns in time. Without resending it aborts, as today |
| Under systemd | The unit's processes die with it, so the descriptor goes to the service manager's store as well |
| Stop and restart | A stop still unmounts. A restart or an upgrade needs a signal of its own, and `mount.Clear` must spare a kept mount |
| Nodes and handles | Both are counted from the start in each run, so an old number would name **another file**. First put the run's number in their top bits, and answer older ones with ESTALE. Bind mounts of the root then survive |
| Directories | Derive their nodes from their inode numbers, which survive restarts. Working directories and bind mounts of folders then survive, and `device/dirlock` is needed only after a stop |
| Open files | Note each handle's revision or draft in shared memory. Recovery must leave those drafts open, and not take them for a crash's |
| Caches | Drop every name and attribute that the kernel has, since notices died with the client |
| Resent changes | A create, rename or unlink may have been done. Fail it with EIO, and count that against its program's save |

**The hard part** is the wedge that the guard ends by aborting. A client killed inside a notice keeps its socket and its state's lock until some request is answered. So the keeper has to learn of the death by
signal, as the guard does, and refuse resent requests until that process has gone. The prototype does not.
