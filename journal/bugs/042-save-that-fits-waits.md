# A change that fitted waited behind a later one over quota

**Who found it.** A model testing the operator's tools.

**How it showed.** A deletion and a 20-byte note, made offline before a save that did not fit, waited for ever. `status` said to discard the note.

**Cause.** They shared a commit, the shard takes all of one or none, and each retry built the same commit.

**Fix.** After a refusal for room the device at once tries the first half, until a commit is taken or its first save is alone. That is the one that `status` then names.

Deleting a file whose save waits for room did not cancel that save, so the folder stayed stuck for a file that nobody wanted. A minute after the deletion, if the servers still refuse it, the save now goes to quarantine.

A model that read that fix found that it took the source of a save by rename for a deleted file, and called a save discarded that still waited. Content that goes on under another name is now wanted, and `status` names that file.

**Cost.** Up to a few dozen small commits when a folder fills. A save that is given up in this way is in that device's quarantine, and not in the folder's history.

**Tests.** `TestWhatFitsGoesWithoutALaterSaveThatDoesNot` (`device/outbox`), `TestADeletedSaveStopsWaitingForRoom` and `TestASaveByRenameGoesOnWaitingForRoom` (`device/files`).
