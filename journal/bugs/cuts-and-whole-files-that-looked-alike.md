# Cuts and whole files that looked alike

**Found by** a model tester, with real programs' files.

| How it showed | Cause | Fix |
|---|---|---|
| A cut `.tar.xz` of `.xz` files replaced a whole one | A stored file's footer passed for the end | The streams' indexes must lead back to byte 0 |
| A cut labelled or V7 tar did too | It has no signature | The header's checksum tells a tar |
| So did a cut motion photo | `mpvd` and `sefd` passed for trailers | They are boxes |
| A cut `db.gz.03:00` had no mark | The name passed for a split's first piece | Not after a date or an hour. Any two digits at first sufficed, which marked `shot010_00` |
| A tar of `./simdata` was held | Its first name has `mdat` at byte 4 | Tar is tried first |
| `BLENDER_VERSION=…` was held | It begins as a scene does | Three digits must follow |
| A streamed WAV that SoX had resampled was held | SoX scales the stand-in for the length | 77 scaled stand-ins count, within 256 bytes |

**Wrong guess.** The scaled lengths wrap at 4 GiB, some to near zero, so at first every cut of a tiny WAV passed. They count only above 1 MiB.

**Cost.** About one real length of a WAV in 100,000 equals a stand-in. A first piece named `2027-01-09.00` is marked.

**Tests.** `format/lookalikes_test.go`, `issues/cut-formats`, `issues/needless-holds`.
