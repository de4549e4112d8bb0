# A search let a move delete a colleague's new file

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** a directory was copied to another folder under a new name, a colleague added a file, and `grep -r` ran before `rm -r`. The file was deleted.
- **Cause:** a directory counted as copied only under its own name. Otherwise any reading of the new file excused its deletion.
- **Fix:** it also counts as copied when its older files all have copies. At most 128 are looked at.
- **Tests:** `TestASearchLetsNoMoveDeleteAColleaguesNewFile`, `search-lets-a-move-delete-a-colleagues-new-file`.
