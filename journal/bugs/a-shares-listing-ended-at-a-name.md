# A share's listing ended at a name

**How it showed.** `smbclient` copied 4 of a directory's 20 files, with no error. We had thought that only the odd names were missing.

| Cause | Fix |
|---|---|
| Samba ends a listing at a name that is not UTF-8 | `hosted/spelling` shows such bytes as U+EF80 to U+EFFF |
| It takes U+F001 to U+F027 for the ASCII that Windows forbids, so it does not find a name that really has one | Their bytes are shown so too |
| U+FFFF indexes past its table of those, and `smbd` crashed | The same |
| The module sits above that exchange, so `a:b` was notified under another name than was listed, and minded case | The device makes the exchange for notices and questions |
| `vfs_fruit` refuses every `._NAME` | It no longer does |
| It deletes no file whose fork's name would be too long | Such a name is absent |
| Samba reckons "maximum allowed" from the mode, and so opened a reader's file to write | The module opens it again, to read |

The spelling wraps the core and its notices to the kernel, so nothing above has two names for a file. Without the second wrapper, a name that a colleague had moved stayed readable.

## Tried, or not chosen

- `caf%E9` would be legible, but a Mac's own `100%BEEF` would then reach Linux as bytes that are not UTF-8.
- `fruit:veto_appledouble = no` alone lists every fork beside its file. Deleting a tree then failed at a fork that had gone with its file. With three forks the test passed, by the luck of their order. A listing now omits `._NAME` beside a file `NAME`.
- Modes without write bits in a reader's folder would need every cached attribute dropped when access changes.

**Tests.** `test/smb/names_test.go`, and `TestAnOpenForTheMostAllowedGetsWhatItsLoginHas`.

## Left

- A `._NAME` that is no resource fork is taken for one beside `NAME`. It opens by name, but a copy of the directory lacks it.
- By Samba's source, the access that a client is told it could have still goes by the mode. A reader's write is refused when it is tried.
