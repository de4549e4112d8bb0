# A held temporary file that was renamed into place published its beginning

**Found by** a model testing a device's integrity.

**How it showed.** After `echo header >tmp; killed >>tmp; mv tmp report`, everyone got the header alone. With `mktemp`, `discard` published an empty file.

**Cause.** A rename made the source's last save the target's new save, even with a draft on top of it.

**Fix.** Such a save is a beginning (`files/beginnings.go`). It is never sent, and the target's own last save is kept beneath it, so `discard` brings that back, offline too.

**Tried and dropped.** Moving only the draft, as the report proposed: it reads through the earlier save, whose body must stay named in the index.

**Cost.** A new field in the index, `Stored.beginning`. A file that was never sent, and is renamed while a program adds to it, arrives when that program ends.

**Test.** `TestAHeldFileThatIsRenamedIntoPlaceReplacesNothing` and `TestAHeldFileThatGetsAFreeNameShowsNothingThere`.
