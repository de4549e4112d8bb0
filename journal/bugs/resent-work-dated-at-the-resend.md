# Work that was sent again was dated at the resend

- **Found by:** A model testing the operator's tools.
- **How it showed:** After a restore, a rewind to a moment at which a file had long been acknowledged deleted it.
- **Cause:** The new op was stamped like a fresh save. Saves from the outage named a position in the lost log, which the servers read as a later time.
- **Fix:** The op takes the time of the lost revision, and later ops name only what both histories share.
- **Left:** Only a file's last state comes back, with its last time. A deletion may still take the resend's, since its position says which moves it has seen. A rewind then keeps the file.
- **Test:** `TestWorkThatIsSentAgainKeepsItsTime` in `test/backup`.
