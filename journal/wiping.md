# Wiping a lost device

**Problem.** A revoked laptop kept all 307 of its files, plain on its disk. But it may also have the only copy of someone's last day of work, and it may turn up.

| Option | Verdict |
|---|---|
| Upload the unsent work, and then remove everything | A thief's changes would reach everyone, from a revoked key |
| Copy out what is unsent, and delete the state | Certain to remove every byte, but needs room, cannot copy an edit of a file on demand, and loses what each save was built on |
| Evict every file | The names stay, and eviction rightly refuses without the servers' word |
| **Drop each entry that has nothing unsent, as a purge does** | Chosen. The client runs on, and a laptop that is found enrols again and sends what it kept |

The folder's cursor goes first. A crash in the midst then leaves a device that lists the folder anew, and never one that believes it has everything.

**The order goes by the key.** A replacement laptop usually takes the lost one's name within the hour, and that replaces the name's record.

**After a restore,** the laptop's acknowledged files may be the only copies. At first the order carried only the restore's number, and a device that had missed one kept all that it had changed. It now [asks for proof](bugs/a-wipe-took-the-last-copy.md).

**Saying "removed" too soon.** The first version did, and a search of the state found a whole 8.8 MB file: blocks that had been fetched ahead of their revision, and wait a minute for it.
A just-deleted file stayed 2 s too. Now the wipe ends by counting the bytes in the store that no entry uses, and reports failure until there are none.

A second person [found four more faults](bugs/a-wipe-lost-work-and-left-traces.md).

## What it still leaves

These are open, as `issues/unfinished-wipes`. Each way to end one that was weighed breaks something else.

| Left | Way | Breaks |
|---|---|---|
| An unsent copy, link or move to another folder of a synced file | Drop it, since the servers have equal bytes | Their revision may be deleted and expire before the laptop is found. Keeping the name alone fails across folders, whose blocks are apart |
| Everything, after a lost index | Ask the servers by content | A revoked key could then test guesses at files that it never had |

Weighed again: a copy could keep its name and op and lose only its bytes. But a proof also accounts for a revision that an order has dropped, whose blocks are gone, so the copy's bytes may be the last. That would trade a leak which the report names for a silent loss.

Freed disk blocks are not overwritten.
