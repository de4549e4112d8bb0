# A good file was deleted for everyone because its name looked temporary

- **Found by:** A model testing the client with real programs.
- **Showed as:** `mv f f.part`, a failed append, `mv f.part f`: others lost `f`, and `discard` left nothing. So too for `temp_june.csv`, or any dotfile, when renamed while held. A healthy append in that shape ended as a conflict copy.
- **Cause:** [Two fixes](temporary-file-renamed-before-its-writer-dies.md) of this round took what had been sent for a mere beginning by the loosest guess at a temporary name, which was made for delays.
- **Fix:** It must have been written here, under a name that plainly says so or that contains the final one, and not moved there.
- **Left:** A real file named `notes.tmp` still cannot be told from a script's first step. History keeps it.
- **Cost:** A script that builds its file in steps under an unrelated name such as `.out`, and renames it after failing, publishes the earlier steps.
- **Test:** `TestAGoodFileOutlastsAHeldEditUnderANameThatLooksTemporary`.
