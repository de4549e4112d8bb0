# A good file was deleted for everyone because its name looked temporary

- **Found by:** A model testing the client with real programs.
- **Showed as:** `mv f f.part`, a failed append, `mv f.part f`: others lost `f`, and `discard` left nothing. So too for `temp_june.csv`, or any dotfile, when renamed while held. A healthy append in that shape ended as a conflict copy.
- **Cause:** [Two fixes](temporary-file-renamed-before-its-writer-dies.md) of this round took what had been sent for a mere beginning by the loosest guess at a temporary name, which was made for delays.
- **Fix:** It must have been written here, under a name that plainly says so or that contains the final one, and not moved there.
- **Left:** A real file named `notes.tmp` still cannot be told from a script's first step. History keeps it.
- **Failed attempt:** Any other held file was simply moved. A model testing that fix found that a script's header then showed under the final name, if it was built in `temp_result.csv`, or in an `out.tmp` that a colleague had once left.
- **Second fix:** Where the name leaves doubt, as `.bashrc` and `report.new` do too, the new name shows nothing, and [the old one keeps the last save](held-file-moved-over-another-takes-its-save.md). Only bytes that are a colleague's count as not written here.
- **Cost:** Such a name comes back, with a notice. If the writer is killed only after the rename, the earlier steps showed until [a later fix](producers-were-not-found.md).
- **Test:** `TestAGoodFileOutlastsAHeldEditUnderANameThatLooksTemporary` and `TestATemporaryFileThatAColleagueLeftShowsNoBeginningUnderItsFinalName`.
