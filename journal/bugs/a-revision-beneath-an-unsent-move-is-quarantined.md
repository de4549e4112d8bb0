# After a lost index, a revision beneath an unsent move is quarantined

- **Who found it:** the independent check, with the fresh seeds 11011, 11018, 11032 and 11038. The rule behind it came with `2785b52e`, after the sixth release.
- **How it shows:** a rebuild sets a file aside as "lost: it matches no revision", though it is an earlier revision of that file. Nothing is lost, but the device raises a false alarm.
- **Cause:** a plain file counts as merely out of date only in a directory that has had those bytes. If this device had moved that directory and not yet sent the move, history has no such path.
  The test shows that route. That the seeds took it is an inference: in 11018 the file's path is one that we did not find in the log.
  11032 took another: the device had deleted the file 0.7 s before its index and drafts were put back, and the rule also keeps what this device has deleted.
- **Not fixed,** and not tried. The rule protects a person's own copy of a revision that may expire. The notes of unsent work have the move, and could lead back to the directory.
- **Test:** `TestALostIndexQuarantinesNoRevisionBeneathAnUnsentMove`, which is marked.
