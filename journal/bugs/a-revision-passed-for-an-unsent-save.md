# After a lost index, a revision was quarantined as an unsent save

- **Who found it:** the independent check, with the fresh seeds 8301 and 8429.
- **How it showed:** a rebuild set a file aside as "lost: it matches no revision", though it was a colleague's revision of that name. Nothing was lost, but the device raised a false alarm.
- **Cause:** the notes of unsent work, which are kept outside the state, called a file "saved" whenever its bytes differed from the servers' while anything of it was unsent. A rebuild quarantines such bytes even if some revision equals them, since a return to an earlier text is work too.
  But they also differ when a colleague's edit waits behind a touch (8429, by inference: the record has no touches). And the note of a held draft named the bytes beneath it (8301).
- **Fix:** a note says "saved" or "moved" only if this device has such a change unsent. A rebuild passes over the note of a held draft, which it finds by the journal.
- **What failed:** the first test passed without the fix. A touch that has waited for a second is in the other list, whose line wins.
- **Cost:** none.
- **Test:** `TestALostIndexQuarantinesNoRevisionForWhatElseWasUnsent`.
