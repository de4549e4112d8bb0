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
- **Tests:** `restore-brings-back-dropped-history` is marked. The three scripts `second-repeat-of-a-drop-…` guard against those losses.
