# A restore brings back dropped history

- **Found by:** a tester (a model), on the real programs. The sixth release has it too.
- **How it shows:** A file is deleted after the backup, and its history dropped to make room. After the restore any member can read it, and it fills the quota, so later work cannot be sent again until `drop-history` is run.
- **Cause:** At the repeat the file is current, since its author has yet to delete it again. The order then counts as done. It keeps whatever was current at the backup, in case a lost copy needs it.
- **Tried, and undone:** `decisions repeat` also dropped what an author had replaced again with an op that the order had seen, if the servers had every copy that the order lists. The script passed, and three losses followed.

| What was destroyed | Why | Could be mended by |
|---|---|---|
| The source of an evicted copy of a part | Only whole copies are listed | Counting any file with such a block |
| The source of an evicted copy, if it was renamed after the backup | The list names the lost rename, and a source that is not found counted as gone | Looking for the copies themselves |
| The source of an evicted excerpt in another folder | Other folders are searched only for whole contents | Not in general |

- **Why it stays open:** An excerpt, an archive or a conversion need share no block with its source. So no list shows that the restore has lost nothing that was made of the file, and only a person can say so. History that returns is the smaller harm.
- **The loss is fixed apart from that.** In a shard that has been restored or recovered, ops that are sent again may take a second quota (shard format 8). That always suffices, since the backup fitted in one and so did the lost work. New saves still wait, with the usual advice.
- **Cost:** an upload does not say that it is sent again, so in such a shard a new save past the quota is uploaded before its commit is refused. A flag would take a field in two messages, and was left out. A client that lies can double its folder's quota there.
- **Tests:** `TestWorkThatIsSentAgainAfterARestoreHasASecondQuota`. `restore-brings-back-dropped-history` is marked for the history alone, and fails if the later work is missing. The three scripts `second-repeat-of-a-drop-…` guard against the losses above.
