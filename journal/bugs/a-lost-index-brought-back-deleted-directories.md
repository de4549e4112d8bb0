# A lost index brought back deleted directories

- **Who found it:** a model that tested the device's core.
- **How it showed:** a colleague renamed or deleted a directory with an ignored `.DS_Store` in it here. After a lost index, the old name came back for everyone.
- **Cause:** the rebuild made an ignored file's missing parents as ordinary directories.
- **Fix:** they stay on this device too.
- **Cost:** what is later saved in one waits for `vouch accept`, as in any once-ignored directory.
- **Test:** `TestALostIndexSendsNoDirectoryForTheSakeOfAnIgnoredFile`.
