# Saves that waited for rules replaced each other

- **Who found it:** the independent check, with the fresh seed 9426.
- **How it showed:** four saves, two of them fsynced, were in neither history nor quarantine, though `wait` returned. Each made a new file within 150 ms of a start [with a lost state](a-folder-is-absent-after-a-lost-state.md), and was then overwritten on that device. The later saves became conflict copies.
- **Wrong guess:** that a queued creation is lost when it collides with the servers' file while a later save is queued on top. Offline, with or without a rival, every save was a revision already.
- **Cause:** a new file gets no op until the ignore rules that may reach it have been read, and an entry has room for one unsent save. So the next save took its place. The collision played no part. Any device met this while a `.vouchignore` was on its way, or between a cut snapshot and the next, which offline can be hours. Seed 9607 showed it again: of three saves of a new file in the first second, only the third was a revision.
- **Rule now:** a save that only the rules keep from being an op is kept as one, outside the queue (`device/postponed`). When its file is created, those go first. If the file is deleted, replaced or made a backup meanwhile, they stay with the name. The rules are asked about [every path that each has had](leaks-while-rules-were-on-their-way.md), and what no file takes is dropped.
- **Tests:** `TestEachSaveOfANewFileIsARevisionWhateverItWaitsFor` had only the last of three saves before. `postponed_test.go` also has restarts, a lost or old index, a late failure, and six ways in which an earlier save must not leave.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Queue the op, and keep it from being sent | Every path that offers an op would have to know. One that did not would publish a secret |
| Have the second save wait for the rules | Offline, they never come |
| Quarantine the save that is replaced | Ordinary work would need a person, and ignored build output would pile up there |
| Keep it among the entry's earlier copies | An edit in place overwrites their body, and a save by rename ends the entry |
| Stop waiting during a later snapshot | It mends one of the two cases, and a rule on a page yet to come would stop nothing |
| Keep it outside the queue | Chosen. A fault in it loses a revision as before, since only the file's own creation can send one |

## Left

In these cases an earlier save of a waiting file is still in no history. The file's last save is always kept.

- The file is deleted, and no new one of this device has its name when the rules come. That includes a save by deleting or moving away, if a colleague's file takes the name in the gap.
- The save is held, marked or not yet checked for its end, is empty or on demand, has a name that looks temporary or a second link, or is a database being copied in.
- A copier made it, and the file was then deleted or replaced by a rename.
- The rules cannot be parsed. That lasts until a person acts, so keeping saves would have no bound.

The kept saves leave in the turn of the last one. So a marker that is saved between two saves of a waiting file is committed before both.
