# An editor that outlives `/dev/shm` and the state overwrites a colleague

**Open.**

- **Who found it:** the developers, who had admitted it in the manual.
- **How it shows:** both are lost while an editor stays open. Its next save replaces a colleague's revision, with no conflict copy.
- **Cause:** the device cannot tell that it ever ran, so it takes running programs never to have known a file.
- **What was considered:** treating each first start as a loss of records gives conflict copies to every program that was running before Vouch was installed. The servers know whether this device has connected before, and could say so in their welcome. That was not built.
- **Test:** `TestAnEditorThatOutlivesTheStateAndTheMemoryOverwritesNothingUnread`, marked as known.
