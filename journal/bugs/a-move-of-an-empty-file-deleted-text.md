# A move of an empty file deleted a colleague's text

- **Who found it:** a model that tested the client. The sixth release has it too.
- **How it showed:** `cp notes ../other` of an empty file; a colleague wrote in the original; `rm notes` deleted that in silence.
- **Cause:** empty files were never tied to their copies, since all have the same bytes.
- **Fix:** they are tied if one program read the first and made the second, under the same name.
- **Wrong guess:** that the name would do. A second tester ran `grep -r` over a package and touched an `__init__.py` in another folder, and `rm -r` of the package then counted as a move.
  Two `.lock` files of one job did the same, so an empty file ties no directories.
- **Test:** `TestAMoveOfAnEmptyFileSparesWhatAColleagueWroteInIt`, and a script of `issues/moves-of-empty-files`.
