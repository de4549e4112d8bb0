# A slow move-away save showed its gap, and split the history

- **Who found it:** the developers, who had admitted it in the manual.
- **How it showed:** an editor moved its file to `NAME.bak`, rendered for 1.5 s and wrote the new one. Colleagues saw no file meanwhile, and the history went with the backup.
- **Cause:** every move settled for 400 ms at most, whatever was known of it.
- **Fix:** a move to a backup's name waits while its job goes on: 5 s if the program knows the file, and 2 s if not.
- **What is left:** a save that takes longer still shows its gap. A colleague's revision of the file waits as long as the move does, and must show within 10 s.
- **Why no longer wait will do:** until the new file appears, such a save makes the same calls as a program that puts a file aside for good and goes on working. That move must reach others within 10 s, and in its turn.
  Sending the backup as a copy and holding back only the deletion would make that deletion late, and let later changes pass it. So past some bound one promise or the other breaks, and the gap loses nothing.
- **Cost:** if no new file follows such a move, it and the folder's later changes leave up to 5 s late.
- **Test:** `TestASaveThatRendersForSecondsAfterMovingItsFileAwayShowsNoGap`.
