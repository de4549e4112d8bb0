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

So this is a stated limit. The wait is 50 s while the program works and no other change waits for its move. `TestASlowMoveAwaySaveShowsNoGap` shows it, and that both devices end with the new save.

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

That is a limit for sizes, absences and listings. An open always reaches the client, so while a warning is overdue [a replaced file is looked up again](last-check.md#found-before-the-freeze).
The changes that follow a reconnection or a mended disk are announced beforehand too.
For a whole list of files, warning page by page would not do: lookups wait for the last page with their directories locked, so each warning would run out its 250 ms.
So everything that the kernel knows of the folder is dropped before the first page, and the 250 ms count from the last notice that got through.
`TestTheKernelIsWarnedOfWhatShowsAfterAnInterruption` checks the order of warnings and changes. The race itself was not reproduced on a real mount.

## A revision that was listed, and is not here when the device goes offline

| Time | A person closes a laptop | A build compares times |
|---|---|---|
| 0 s | A file dialog lists `cut.mov`, whose new revision is downloading | The build gives it to `stat` |
| 1 s | The link goes | The same |
| 9 s | The same process opens it. **The client must decide** | The same |
| Wanted | The last whole revision, which was kept here | An error, and nothing older than it was told of |

| Option | Verdict |
|---|---|
| A look counts as an open | One `ls -l` takes away every file in mid-download |
| Only for the process that looked | The table's two are one process each. The kernel would also have to pass on every `stat` |
| List the old size and time until it is opened | `cp` then says that the file was replaced, and a marker passes its data for `make` |

So it goes back, which is a stated limit, but no longer in silence: `vouch status` names each such file.
