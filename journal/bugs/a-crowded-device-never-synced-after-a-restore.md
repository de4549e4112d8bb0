# A crowded device never synced again after a restore

**Found by** a model testing the operator's tools.

**How it showed.** A device with less free room than one file that a restore had lost filled its disk again and again, and none of its saves left.

**Cause.** The file was copied to quarantine just before it was dropped, and the failure failed the snapshot.

**Fix.** The copy asks for room first. Without it the body is linked into quarantine, and its entry lets go of it, so that no revision is applied over the item.

A file that shares its bytes with another name was [mended later](a-stalled-folder-hung-its-lookups.md).

**Cost.** Such a file is downloaded whole again.

**Test.** `TestWorkThatARestoreLostIsKeptWithoutRoomForACopy`.
