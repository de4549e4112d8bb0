# A known format must have its end

## The problem

The rule for finished saves knows only how programs end. Twelve real failures were tried, and all twelve spread half a file: `urllib` takes a short body for a whole one and
exits with 0, `sponge` opens its file when its producer has gone, and so on. Most of a studio's bytes are in formats that say where they end, which needs no evidence about programs.

## The check

| Option | Result |
|---|---|
| A decoder for each format | Not tried. They read whole files, and call other damage a fault too |
| The prototype: look for a closing mark in the last 4 KiB | By reading, it calls a motion photo, a padded PDF and SoX's streamed WAV cut, and takes a thumbnail's end for its JPEG's |
| Look at the end, and walk the structure only if that is not it | Chosen. A whole file costs one to three pages |

Of 134,796 files from Debian's packages, Go's modules and Python's tests, 33,927 had a known format. 24 were called cut. 22 are fixtures that are malformed on purpose
or lack a tar's closing blocks, and two are Docker's exported contexts, which lack those too. They stay cut, since Python's `tarfile` leaves just that after an exception.

| Format | Files | Median | Random cuts found |
|---|---|---|---|
| gzip | 26,098 | 53 µs, and 252 ms at most | 115,405 of 115,405 |
| PNG | 6,263 | 3 µs | 16,390 of 16,390 |
| zip | 1,151 | 5 µs | 5,068 of 5,070 |
| tar | 64 | 6 µs | 220 of 255 |
| Eleven others | 351 | 3 to 9 µs | 1,410 of 1,410 |

The misses were not looked into; a tar that is cut in its padding lacks nothing. Files were in the page cache, on a busy machine.
66 more, of up to 1,500 pixels a side, were written by ffmpeg, Blender, GIMP, LibreOffice, OpenImageIO, ImageMagick, SoX, Ghostscript, qpdf and the archivers. None was called cut.
Cutting small ones at every byte found two faults that random cuts had not: an RF64 cut inside its length, and a linearized PDF cut just after its first `%%EOF`.
Five minutes of fuzzing, 2.7 million inputs, found nothing.

Only some ends prove a save whole. A library closes a zip, a gzip or a WAV properly as an exception unwinds it, and ffmpeg does so for a film on Ctrl-C.
`Finding.ProvesWhole` is for the formats whose extent is settled before they are written.

## The hold

- **How it ends.** The prototype's never did, so a clip joined from parts stayed held. Treating it as a resumed file would have marked each such clip, and allowed only one program to finish it.
  Instead the next edit clears the hold, and the draft is judged afresh. That needs no stored field.
- **Renames.** The source is read only if the name has content to lose, and not at all if it was checked here as it was saved. A rename can overtake the sealing of its own file, so it waits for that if the file is cut.
- **An empty file** is the commonest stump, and has no format. It counts as cut when it replaces a whole file of a known one.
- **A wrong guess:** that the check could simply run in the release. Every open on the mount waits for earlier releases, so inflating would have stalled all programs, 93 ms for 17 MB of text.
  A gzip of over 64 KiB is now inflated in the background, while its save keeps its turn.
- **Split archives** are cut on purpose. `7z -v` writes `a.7z.001.tmp`, which the first list of names missed.

[Late and unseen endings](late-endings.md) counts what both changes hold or mark in healthy work.

## A second person's attempt

A colleague's PNG was cut in five ways by fourteen routes in a demo: connected, across a kill of the client, and offline across one. The three runs agreed, and every hold ended once the file was whole.

- **Only zeros,** as a download leaves that reserved its room and got nothing, replaced the picture in silence by all fourteen. Content with 512 zeros at each end now counts as an empty file does. An empty tar is all zeros, and is spared.
- **A directory that takes another's name** (four routes) was left open. Its files have histories of their own, so a cut one is marked and not held, and an empty one passes. They have mostly left before the swap, so the fix is a late mark, which must not make a rename walk a tree.
- **A false notice.** A file that one program wrote through two handles and deleted at once passed for its stump, and went to quarantine as a held file with saves. Such a draft is now a save.
- **A gzip over 32 MiB** was left open. Its last eight bytes look like any others, and marking each that shrank would mark healthy work. The lead is to inflate it after it has left, and mark it late.
- Not tried then: a crash just after sealing loses a mark from a program's end (lead: keep it in `entry.Draft`), and held text that comes back changed under another name.

[Checks after sealing](checks-after-sealing.md) has what became of the directory, the gzip and the crash.

## Four cuts that passed

[Reading the specifications](reading-against-specifications.md) found them. Real programs' files were then cut at every byte, and tars at up to 1,500 block boundaries each. None of these files was called cut while whole.

| Format | Writers | Cuts that passed | And now |
|---|---|---|---|
| [tar of over 64 members](bugs/a-members-zeros-closed-a-tar.md) | 17 files of GNU tar, bsdtar, BusyBox, pax, Python and git; most members end in zeros | Up to 1,107 of 1,390 | Up to 12, in the closing padding |
| Deflated PSD | 12 of psd-tools. ImageMagick uses run lengths there even if asked to deflate | 1,104 of 1,222 in one | None |
| TIFF with Exif | 38 of ExifTool, Exiv2, libtiff, GIMP, ImageMagick, OpenImageIO, vips, Java and Pillow. None put Exif last, so one was constructed | 38 of 1,902 in that | 1 |
| Compressed blend | 2 of Blender, and 5 archives of scenes that were only checked whole | 4 in each | None |

- **A deflated picture has no length and no closing mark,** so headers and ends cannot tell. It cannot be a stated limit either, since its bytes do tell. It is inflated by gzip's code, within gzip's bounds.
- **Following every Exif offset would hold whole files.** Pillow, given a picture's own tags, copies the offset without the directory. Its result equalled the constructed file cut just before its Exif, byte for byte, so that one cut is a limit.
  Exif is followed only to explain bytes after all else. One that lies before the picture's end, with only its values last, is not followed; no writer tried does that.
- **One frame that begins a scene** is either Blender's first or all of `zstd scene.blend`. A frame that states a size of up to 4 MiB and has no checksum is inflated, and must have the scene's end: 7 ms for one of 842 KiB.
  Other frames are not Blender's, which also ends the needless hold of `zstd -c a.blend b.blend`.
