# Gaps that no evidence closes

## A save that takes over 5 s after moving its file away

| Time | A slow save | A job that retires a file, and later makes the next |
|---|---|---|
| 0 s | P has read `doc`, and renames it to `doc.old` | The same |
| 5 s | P still runs. **The client must decide** | The same |
| 60 s | P writes `doc`, and deletes `doc.old` | The same |
| Wanted meanwhile | Others keep `doc` | Others see `doc.old`, no `doc`, and this device's later changes |

Nothing differs, even afterwards, and programs on the same device see the gap in both.

| Option | Verdict |
|---|---|
| Wait until P ends | The move keeps its turn, so a daemon that rotates a file would stop its folder for good |
| Let later changes pass the move | A marker would show without `doc.old`, against promise 7 |
| Send `doc.old` as a copy, and keep `doc` | Others would go on using a file that was retired, after its marker |
| Mark the new `doc` | Its bytes are in no doubt, and the gap has ended by then, so there is nothing to undo |

So this is a stated limit. `TestASlowMoveAwaySaveShowsNoGap` shows it, and that both devices end with the new save.

## A working directory whose path fails for a moment

| After a colleague moves `here` to `there` | A program wants its own directory | A program has seen the marker |
|---|---|---|
| The mount hears | A lookup of `here` | A lookup of `here` |
| Wanted | "It is there", or the kernel drops the path of everyone inside | "It is gone" |

`getcwd` never reaches the mount, and no notice moves a name. The client gives the true answer, and then looks the new name up itself.
[Delaying the answer was tried](bugs/working-directory-loses-its-path.md). The call fails, and succeeds when it is repeated. This is a stated limit.

## The kernel's caches

The kernel hears of an update before it is shown, but only once no call has that directory locked.

| | A call that is about to end | A call that waits for this very update |
|---|---|---|
| The client sees | Its notice has waited 250 ms | The same |
| Wanted | Wait, so that no marker passes a cached name | Go on, or the device hangs |

That part is a limit. The lag after a reconnection or a whole list of files is not: those changes could be announced beforehand too, and are not. It stays a known issue.
