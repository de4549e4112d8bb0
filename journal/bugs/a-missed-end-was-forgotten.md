# An end that was missed was forgotten

- **Found by:** `TestNoHalfFileReplacesAGoodOneInSilence`, once in three full runs, as Linux 6.1 without the connector. The cause was found by reading, and then played as a story. That run left no trace which proves it.
- **Showed as:** `bash -c 'perl -e "print 1; die" | sort; echo end' >f` replaced a good file with no mark.
- **Cause:** A producer's missed end was left to `Presumed` whenever there was one, but that stands only for producers with no watch. Usually the producer was last seen as a shell's fork, whose missed steps mark the file anyway.
  If the search saw it as a dead `perl`, and its shell collected it before the next look, nothing did. The search had even seen its code, and dropped it.
- **Wrong guess:** that looking at programs ahead of the lock had caused it. The faulty rule does not depend on that.
- **Fix:** A watch keeps any end that it has seen. An end that was missed marks a file that shrank, also beside `Presumed`, after a script's next pipeline, and once the step is forgotten. The last two were silent too.
- **Tests:** `TestAnEndThatWasMissedMarksAFileThatShrank`, `TestAnEndThatOneLookSawOutlastsTheParentsWait`.
- **Cost:** More healthy scripts that shorten a file may be marked, where neither a pidfd nor the connector tells of ends. They were not counted.
