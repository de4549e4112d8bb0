# A share hid refusals

**How it showed.** A reader's rename to `~WRL0002.tmp` succeeded, and the listing showed it. `smb list` showed nothing waiting for a login that was braked or kept a secret back.

**Cause.** The first step of a save by rename is put off if the file's mode allows writing, but a mode says nothing of the folder's access. The list had only two of the status's counts.

**Fix.** No step is put off in a folder that the device may not write, so the core refuses it. The list counts braked and unshared files.

**Test.** `TestAShareAnswersTruly`. It does not trip the brake.

**Later.** [Listings](a-shares-listing-ended-at-a-name.md) hid more.
