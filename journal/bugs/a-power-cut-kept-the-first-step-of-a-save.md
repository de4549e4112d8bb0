# A power cut kept the first step of a save, and the name was absent

- **Found by:** the independent check, at seed 9431. Its record was not kept, so that this was its cause is inferred. The full disk played no part.
- **Showed as:** any sync of the index between a save's steps makes the earlier ones durable. Of 1,000 seeds of a model, the name was absent after the cut in 129, and held no save's bytes in 151.

| The last durable step | Was | Is |
|---|---|---|
| The move to a backup's name | Published as a move, so the name went for everyone | Undone at the start |
| The deletion, or a move to an ignored backup | [Undone by the servers](power-cut-after-a-save-by-unlink.md), so the name was absent until the device had connected | The same |
| The new file's creation | An empty held file hid the last save until a person discarded it | Torn, as a truncation is |

- **Rule:** a name that was freed in an earlier boot, with no op and no sync of its directory, gets its file back in recovery. The entry still has the bytes, so that needs no network and no room.
- **Rejected:** syncing the index at the create, which puts an fsync in each such save and leaves the gap between the two calls.
- **Cost:** a `mv f f.bak` that was meant, and not synced, is undone by a power cut while it waits to be sent, as any file system may.
- **A regression,** found by a tester: a synced move was undone, and the marker saved after it was sent. Such a move now stands if a later change has outlived the cut, or if it went to another directory: `TestAPowerCutUndoesNoMoveThatALaterSaveOrASyncMayRelyOn`.
  If it was a save's first step after all, the file then has only its backup's name, as on ext4.
- **Left:** if only the client is killed between the move and the create, the move stands: its program was told so, and sees its save fail.
- **Test:** `TestAPowerCutLeavesAWholeFileAtTheNameOfASaveInSteps`, which passed those 1,000.
