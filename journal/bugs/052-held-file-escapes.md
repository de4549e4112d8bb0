# A held file left by another program's append, or by a copy

**Found by** a model reading the manual against the promises.

**How it showed.** `echo >>` released a killed writer's half record, and `cp` of the held file sent it under another name.

**Cause.** Any append counted as a resumed download, and a copy was a finished save like any other.

**Fix.** The draft keeps its writer's name, and only that program resumes it. A script goes by its own name. A save that has the very bytes of a held file, which has been read since it was held, is held too.

**Tried and dropped.** We weighed holding all that a reader of a held file writes. That would hold git's objects while its references sync, and every search's output.

**Cost.** A new field in the index, `Draft.writer`. `wget -c` no longer releases what `curl` began. A save of the same size as a held file is compared with it. An archive or a conversion of a held file still syncs.

**Test.** `TestAHeldFileLeavesByNoOtherProgram`, `TestAHeldFilesBytesMadeAfreshAreNoCopy` and `TestNoByteOfAnUnfinishedSaveIsInARevision`.

## A program that closes the held file first

**How it showed.** `text = open(held).read(); open(out, "w").write(text.upper())` published, and so did a formatter that rewrote the held file itself.

**Fix.** `held.Intakes`. What a program writes after reading a held file is held, until it has written and opens its next input, or has idled for 5 s. The first limit spares the rest of a batch or of `cp -r`,
and the second an editor. Shells, version control and programs older than the held file's writer are left out: a driver or a file manager that looks at a failed output goes on with other work.
A seeded test then found `convert held > x.tmp; mv x.tmp good`, with `*.tmp` ignored: an ignored output was never held. It is now, if its path has a temporary name. Holding every ignored output was tried and
dropped: a `.pyc` of a held module would stay held, unlisted, and hold the output of each later run.

**Cost.** A generator that reads its held output before it replaces that is held once more, and needs `accept`, as `sed -i` does. `TestASyncedSaveAsLongAsAHeldFileOutlastsAPowerCutUnlessItIsACopy`
now starts its reader before the writer, so that it still tests the comparison of bytes.

**Test.** `TestWhatIsMadeFromAHeldFileIsHeld`, `TestABatchHoldsOnlyWhatItMakesOfAHeldFile`, `TestAnIntakeLastsWhileItsProgramWorksOnIt`, `TestNoByteOfAnUnfinishedSaveIsInARevisionWhereverItIsMoved`.

## By way of git's stash

**Found by** a model testing the client with everyday commands.

**How it showed.** `git stash; git stash pop`, or a rebase with autostash, published a held file under its own name. So did `for x in *; do cat $x; done | sort > out`.

**Cause.** A copy was compared only with held files that still existed. A reader counted as a producer only if it was one itself.

**Fix.** A held file that was read and is then deleted leaves its size and a hash of its two ends (`held.Removed`). A save that matches is held, if it is of the reader's job, or both are version control. A loop's commands count as its reads.

**Cost.** The last 64 are remembered.

**Test.** `TestAHeldFileThatComesBackFromAStashIsHeld`.

## Through `sed -i` beside an ignored file, and a second or empty stash

**Found by** a model testing the client.

**How it showed.** `sed -i -f IGNORED held` published the stump. So did `git stash pop` of a file that was held empty, or after `git stash apply` and a checkout.

**Cause.** sed's working copy stayed here until its rename, and ignored files are not held. Empty files were not remembered, and the others only until they first came back.

**Fix.** A file from `mkstemp` outside the ignored directories can be held. What version control has read is remembered until it is accepted.

**Cost.** While an empty stump is remembered, any file that git empties is held.

**Test.** `TestAnEditThatAlsoReadsAnIgnoredFileReleasesNoHeldOne`, `TestAStashHoldsWhatItBringsBackUntilThatIsAccepted`.

**Left.** A copy of a file whose writer is still running leaves, as a copy of a live log must.

## A stash that outlasts the client

**Found by** a model testing the client: `git stash`, a restart, and `git stash pop` published the half.

**Cause.** `held.Removed` was only in memory.

**Fix.** Those that version control has read are kept in the index.

**Cost.** One new row, of up to 1 KiB, which an older client ignores. A lost index forgets them.

**Test.** `TestAStashedHeldFileComesBackHeldAfterARestart`.

## By `gzip`, and by way of an ignored directory

**Found by** a model testing the client.

**How it showed.** `gzip held` deleted the good revision for others, who got no archive either. `cp held build/x; mv build/x doc` published the half.

**Cause.** The deletion counted as a person's. An ignored output is not held, since that would hold, unreported, all that a build makes of it.

**Fix.** The deletion is sent with a parent that the servers refuse, as a stale one is, if the same program has read the file and has a draft that is held for that. An ignored output is
remembered, and is held by the rename that could publish it.

**Tried and dropped.** We weighed keeping the deletion back until the archive is accepted. Colleagues' changes to that file would have waited behind it for days.

**Cost.** The file comes back beside its archive, so `gunzip` asks before it overwrites that.

**Left.** The ignored copy leaves after a restart.

**Test.** `TestCompressingAHeldFileLeavesOthersTheGoodOne`, `TestAnIgnoredCopyOfAHeldFileIsHeldOnceItCouldLeave`, `TestNeitherGzipNorAnIgnoredDirectoryLetsAHeldFileTakeAGoodOne`.

## What a test of those fixes found

- A stashed stump that was empty matched every file that git emptied, in any repository, and now for good. An empty one is now known by its name. `TestAnEmptyStumpThatWasStashedHoldsOnlyItsOwnName`.
- An append to an ignored copy of a held file ended its mark. Only writing it afresh does now.
- `git checkout` of a large file that was held after a patch in its middle was held as its copy, since only 32 KiB of each end were compared. Now 4 MiB are. `TestGitMendsAFileThatWasHeldAfterAPatchInItsMiddle`.
- `git stash; git mv t w; git commit; git stash pop` published an empty stump under the new name. `git stash` now brings one back by any name, at the cost of holding another file that it empties.
  That failed at first when typed as one line: the move still waited, so the new `w` replaced nothing. A waiting move now goes before version control deletes that file. `TestAnEmptyStumpComesBackHeldFromAStashThoughItsFileWasRenamed`.
- `tar czf --remove-files` deleted the good revision for others, and `sed … held | sponge f` published. A producer's read counted only while the output was open, and a deletion only if it was the opener's.
  A producer's intake now counts too, and so does its deletion. `TestAProducerThatHasClosedAHeldFileStillHoldsItsOutput`.

## A copy of a copy

**Found by** a model testing the client: `cp held /tmp/x`, and later `cp /tmp/x doc`, published the half. So did a copy of an ignored copy.

**Cause.** Equal bytes counted only within the job that had read the original.

**Fix.** Who reads the ignored copy counts as a reader of the original. And a `cp` or `mv` that has read a held file and written nothing here has made a copy outside, so a later one that writes those bytes is held.
Both need the very bytes, so a cache holds nothing. Counting every `cp` would have held a fresh copy from a good source after any `cp -r` within the mount.

**Cost.** If the held file was whole after all, and was backed up by `cp`, copying it in again from its source is held once.

**Left.** A copy that goes out or comes back by another program, is changed outside, or returns after a `vouch discard` or a restart of the client. The client sees only bytes come in, as from any source. `tr a b <held | sponge f` left too, since a shell opens the input, until [a later fix](producers-were-not-found.md).

**Test.** `TestAHeldFileThatIsCopiedOutComesBackHeld`, `TestACopyOfAnIgnoredCopyOfAHeldFileStays`.

## What is left today

[Traces](what-came-of-a-held-file-was-forgotten.md) ended the routes under "Left" above. With real programs, text that goes out and comes back by other programs, changed, after a restart or after a discard is held or marked:
`TestHeldTextThatLeavesTheMountComesBackHeldOrMarked`. Its row for text that comes back encoded is marked as open. A copy of a file whose writer still runs, and an ignored copy after a restart, pass in `issues`' scripts of held files.
An ignored copy after a lost index is open: `TestWhatIsMadeOfAHeldFileIsStillKnownAfterALostIndex`.
