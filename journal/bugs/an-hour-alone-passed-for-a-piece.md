# An hour alone passed for a split's piece

- **Who found it:** a model that followed the runbooks.
- **How it showed:** a new cut archive named `site.tgz-03-00` synced with no mark.
- **Cause:** its name ends as the first piece of a split does, and an hour counted only after a date.
- **Fix:** two digits that could be an hour, a separator and `00` name no piece.
- **Cost:** the first piece of a split that is named like `reel-03.00` is marked.
- **Tests:** `TestAFullHourNamesNoPiece`, `issues/cut-formats`.
