# A new rule dropped the queued saves of a deleted file

**Found by** a model reading the code.

**How it showed.** Offline, `report.o` was renamed to `report`, saved and deleted. A colleague added `*.o`. No save was in history or in quarantine.

**Cause.** One matching op takes back all of a new file's. Those under other names were kept only for a file that could still be created.

**Fix.** A deleted file's saves since its last matching name go to quarantine.

**Rejected.** Sending them under the later name. The first op would have to become another, and an unanswered try may have sent it.

**Test.** `TestARuleLosesNoSaveOfADeletedFileThatItDoesNotMatch`.
