# `rsync -aP` published zeros, or a stump, over a good file

**Found by** a model working as a studio would.

**How it showed.** The source was still downloading when the link dropped. rsync padded it with zeros, kept it, and exited 23. We then found that any interrupted `rsync -P` did the like.

**Cause.** The error went to the sender, which feeds the writer through a socket. And a rename ended the wait for a writer's fate, though rsync renames its partial file into place as it gives up.

**Fix.** A fork that is fed by its origin shares that one's failed reads. For rsync, neither a rename nor a sleep is evidence: its save waits for its exit, its next file, or a second. A hidden rsync's exit code can come too late, as one run in ten showed as an ordinary user, so the time of zero that it gives a partial file counts too.

**Tried and dropped.** Counting every fork's origin held the work of a parent's unrelated children whenever the parent read offline.

**Cost.** The files that the same rsync writes in the 10 s after a failed read are held too, as a pipeline's are, since the sender runs ahead. A healthy rsync holds none.

**Test.** `TestRsyncsPartialFileReplacesNothing`.
