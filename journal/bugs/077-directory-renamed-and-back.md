# A directory renamed to an ignored name and back was deleted for others

**Found by** a model trying everyday programs.

**How it showed.** With `*.bak` ignored, `mv textures textures.bak; mv textures.bak textures` deleted it everywhere else, and left it unshared here.

**Cause.** The first move is a deletion, and renaming a directory frees nothing that was once ignored.

**Fix.** A save that leaves sync by a move is marked as having been shared. When a program here gives such a directory an ordinary name again, those saves sync. What was made or edited while it was ignored stays, and is listed.

**What else was considered.** Letting a directory's move wait, as a file's does. That helps for 400 ms, and directories move at once so that no order of ops can form a cycle.

**Cost.** Colleagues see a deletion and a creation, and the files start new histories.

**Tests.** `TestATreeThatComesBackFromAnIgnoredNameSyncsAgain`.
