# Testing the ways in

The web app, shares, outputs and the past had been tested only by their authors. A tester, a model that wrote none of them, first followed the manual on `vouch demo`, then read the code and tried to lose, poison or leak through each.
The clients were Chromium, at 1,100 and 360 pixels, `curl`, `smbclient` and Samba's library. No Mac, PC or other browser was to hand.

## What broke

| Kind | How | The rule now |
|---|---|---|
| Poison | An upload to `.vouchpast/LABEL/file`, or `mv -T dir .vouchpast`, made a real entry that came first. Every device then read it as that label, in silence | Nothing new takes that name. An entry from an earlier release is not hidden |
| Leak | A login was removed, and its name given to another person. She read the first one's `.env` and held drafts | `smb add` refuses a removed login's state, unless told that it is the same person |
| Loss | A restore lost an upload that no member had, and nobody was told | [Receipts](bugs/a-restore-lacks-later-uploads.md#an-upload-that-no-writer-had-fetched) |
| Manual | No time could be opened on a share, whose names have no colons | A time may leave them out, and no label can look like that |
| Manual | Names in the past did not ignore case on a share | They do. A miss there reads the directory |
| Manual | The first commands of two pages failed, for want of a user. A link to a label was refused as "missing here too" | Reworded |
| Needless | The row about a shortened output was wider than it said: [any overwrite in two writes](outputs.md#a-wrong-guess) was a conflict copy | |

**To settle** now says that a device keeps files to itself. The servers get one bit. Names would have let a person accept a secret from the browser, but a name is part of what stays on the device, and a count would cost a command for each new file.

## What held

| Way | Tried |
|---|---|
| Share, cuts | After emptying, superseding or making a file, before any write. In a write, and then: renaming the half over a document, reopening and closing it, an empty write, touching it, a server-side copy, a hard link, fetching and putting it back. Two handles, one closed properly. After moving the document to a backup, or deleting it. A new password or `smb remove` in mid-save |
| Share, failures | A write past 1 TiB, then a proper close. A server-side copy of an evicted file while paused |
| Share, races | A colleague's save before a save by rename, between its renames, during a deletion that was put off, under a handle that deletes on close, and under one open for writing. Two shares patching one file. The directory deleted or moved during a save. A cut while holding a lock |
| Share, reach | Paths through links to `/etc`, `/proc/self`, the host's state and another login's mount. Changes at the top. Reading after a purge or a removal, in the past too. Losing the right to write in mid-save |
| Share, names | 22 odd ones: reserved, trailing dots and spaces, both Unicode forms, twins by case, 255 bytes. Short aliases from a fresh connection |
| Web | Markup, bad UTF-8, line ends and reversed text in names. Uploads with zero bytes, `..`, long names, through a file or a link, with no length, and of 2 TB. Secrets, their backups and conflict copies through a directory's link, by path and by zip. Links and thumbnails after a purge |
| Farm | 600 frames made again by a second node, then deleted, under rules with CRLF. Two devices claiming versions in 25 directories that both had just made: 50 claims, none twice |
| Past | 13 odd labels. Twelve labels over 300 random changes by two devices, compared with copies, then again after removing four, `drop-history` and `gc` |

These stay as they are:

- A stream is an attribute, and syncs as it is written. So one that is cut between two writes syncs in part.
- A deletion followed over a second later by a cut copy, with no temporary file, is a deletion. History has the file.
- A handle that is open on a share goes on reading a purged file, as a program's does on a mount.
- `admin user assign` hands a live login's device to another person with all that is on it, as it does a laptop.

## The independent check

Faults were planted in a build, and the check was run for 15 s with seed 1, once each.

| Planted | The first stories | Now |
|---|---|---|
| Web: a cut body is padded and saved | Caught by one claim, which was skipped if any earlier upload had failed | Caught |
| Web: a large upload is acknowledged, and not committed | **Missed** | Caught |
| Web: the same, only if it replaces a file | **Missed** | Caught |
| Web: every upload is refused | **Missed** | Caught |
| Share: every close counts as asked for | Caught | Caught |
| Share: writes past 8 MiB are dropped | Caught | Caught |
| Share: a cut between two renames takes the first | **Missed** | Caught |

- The lost upload made `log` fail for two minutes. That ended the story with an error, and the checker excuses one that overlaps an outage of two servers, as any so long does. The servers' word that there is no such file is now an answer, and so is a deletion in its history.
- Each cut upload was followed at once by a kill of the front, which stopped the planted front before it could commit. Cuts now come after the last kill, and are looked for at the story's end.
- Two of the new steps first missed their own plants: one was also followed by a kill, and `smbclient` exits after `put -`, so it never made the rename. A story that has not caught a plant proves little.
