# A move to another folder and back put old text under the name of a colleague's edit

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** offline, a file was moved out and back while a colleague edited it. Everyone had the old text under its name, and the edit as `NAME (moving)`, with no word.
- **Cause:** whatever took the name of an original that waited for its copy counted as another file, so the original stepped aside.
- **Fix:** a file that a refused rename brings back continues its original. Where another file does take the name, and a colleague's change keeps the original, `status` says so.
- **Tests:** `TestAFileThatIsMovedOutAndBackTakesAColleaguesEdit`, `move-and-back-puts-old-text-over-a-colleagues-edit`.
