# A discarded file marked a much later save

- **Who found it:** the independent check, with the fresh seed 9303, in two of 4,365 healthy saves.
- **How it showed:** a save was marked as "shorter than before, and may be made from the unfinished file that it replaced". One was an append. Neither had replaced such a file.
- **Cause:** a held file that had been read was remembered until the next draft of that name was sealed. A colleague's revision seals none, and nor does a save by exchange.
- **Fix:** the mark is only for a save over the content that the held file was written over, or over nothing.
- **Test:** `TestADiscardedFileMarksNoSaveOnceItsLastGoodOneIsReplaced`. Two of its three cases failed before.
