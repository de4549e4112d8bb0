# A colleague's copy erased a file that was moved to another folder

- **Found by:** a tester (a model), on the real programs. The sixth release has it too.
- **How it showed:** One device moved a form to another folder. Offline, a colleague copied it to that very name and filled the copy in. The blank form was in neither folder.
- **Cause:** Between folders a move makes a new file, so the equal copy merged with it as any two new files do, and the edit went through.
- **Fix:** A new file that came of a refused rename says so, and counts as moved there. The edit is then a conflict copy, as within one folder.
- **Wrong at first:** Two people who both moved the file got a conflict at the next edit, though neither counts on an original. And a restore sent the new file again without its mark. A tester found both.
- **Weighed:** Saying so for `cp` too. It is not yet known to be a move when it leaves, and two people who copy one template would get a conflict.
- **Test:** The script `colleagues-copy-erases-a-file-moved-to-another-folder`.
