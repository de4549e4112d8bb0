# A lost index forgot what came of a held file

- **Who found it:** it was left open by [the ledger of evidence](what-came-of-a-held-file-was-forgotten.md).
- **How it showed:** a program packed a held file into an ignored one. After a lost index, that was renamed over a good file, and left with no mark.
- **Cause:** only its entry said what it was made from.
- **Fix:** the ledger keeps the sum of such content, and its copy beside the index does too. A rebuild flags each ignored file that has one.
- **Rejected:** a trace for each. Every save is compared with every trace, and a build may make thousands.
- **Cost:** about 60 bytes for each such path, twice, until a start finds no trace left. The copy is up to a second behind, as for traces.
- **Test:** `TestWhatIsMadeOfAHeldFileIsStillKnownAfterALostIndex`.
