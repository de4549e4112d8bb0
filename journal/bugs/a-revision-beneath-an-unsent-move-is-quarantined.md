# After a lost index, a revision beneath an unsent move is quarantined

- **Who found it:** the independent check, with the fresh seeds 11011, 11018, 11032 and 11038. The rule behind it came with `2785b52e`, after the sixth release.
- **How it shows:** a rebuild sets a file aside as "lost: it matches no revision", though it is an earlier revision of that file. Nothing is lost, but the device raises a false alarm.
- **Cause:** a plain file counts as merely out of date only in a directory that has had those bytes. If this device had moved that directory and not yet sent the move, history has no such path.
  The test shows that route. That the seeds took it is an inference: in 11018 the file's path is one that we did not find in the log.
  11032 took another: the device had deleted the file 0.7 s before its index and drafts were put back, and the rule also keeps what this device has deleted.
- **Later** it failed that check's own seeds 1 and 2, each time on a device that was cut off while it moved files and directories.
- **Fix:** the list and the notes of unsent work name each file and directory by id, and a path may lead through those as through history. A file may also be where its latest revision is, and a conflict name counts as the plain one. One that this device deleted is outdated if it is in the living directory from which that was done, and no lost save has its bytes.
- **Rejected:** excusing any path that passes the name of a moved directory. A person's ignored copy beneath that would be erased.
- **Left:** a move whose note is lost too, within the second before it is listed.
- **Tests:** `TestALostIndexQuarantinesNothingWhereverRacingMovesHadLeftIt` failed 33 of 40 seeds before, and none of 400 after. `TestALostIndexKeepsAFileThatItsDeviceDeletedOnlyIfThatWasPutBack`, `TestALostIndexQuarantinesNoRevisionBeneathAnUnsentMove`.
