# A save that ended under a conflict name was not continued

- **Who found it:** the independent check, with the fresh seed 8302.
- **How it showed:** an editor created a file offline that a colleague had created too. The device connected in the midst of its next save, which moved the file aside and made a new one. The save after that began a second conflict copy.
- **Cause:** moving a file ends what its program follows at the old path, since history may go with the file. The new file took that history back, but its save was recorded only under the conflict name that it had by then.
- **Fix:** a program that fills the name again follows that file there once more.
- **What was rejected:** always following the program's latest save of the file. That includes one under a name to which it had moved the file, to keep it.
- **Cost:** none.
- **Test:** `TestAnEditorThatLosesARaceInMidSaveMakesOneCopy`, which connects at each step of five ways to save.
