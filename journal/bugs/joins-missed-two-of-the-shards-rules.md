# Joins missed two of the shard's rules

| Rule | What happened | Test |
|---|---|---|
| No command stops a shard | A join with a short hash made `Apply` panic. Only a faulty gateway could send one, and it is now sent back | `FuzzNoJoinStopsAShard` |
| An upload ends with its commit | A joined block that was uploaded whole counted twice against the quota, for an hour | `TestAnUploadEndsHoweverItsBlockIsKept` |

`FuzzJoinsRetainJustWhatRevisionsNeed` found nothing wrong with the counts of references.
