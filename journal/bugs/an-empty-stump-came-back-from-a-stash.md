# An empty stump came back from a stash, and replaced a good file

- **Found by:** CI, once, in `TestAnEmptyStumpComesBackHeldFromAStashThoughItsFileWasRenamed`. A model's review named three routes, and a model testing the client forced one.
- **Showed as:** After `git stash; git mv doc moved; git commit; git stash pop`, the colleague's `moved` was empty and unmarked.
- **Wrong guess:** [The first fix](arguments-were-given-up-under-load.md) was for a cause that nobody had reproduced. This time each route was forced first. Which of them CI met is not known.

| Route | Forced by | Cause | Fix |
|---|---|---|---|
| git's verb is not `stash`, or is not learnt | `git cherry-pick -n -m1 stash`; a limit of no descriptors | After a rename only the verb held the file, and a failed read of it was kept for good | The stump is tied to its file's id. A verb that cannot be read may be any, and is asked for again |
| git pauses between its unlink and its create | A smudge filter that sleeps | The deletion left after 400 ms, and a new empty file was no copy | That deletion waits for git's next step, however long. After 5 s it stops keeping other work back |
| The stump is not yet held when git reads it | Reading before the writer's release, which the kernel sends late | Only a draft that was already held had readers | A draft's readers are noted while it is open, and count once it is held or torn |
| The stump leaves at once | A writer whose exit code is hidden for over 2 s | The wait ended in a mark | A file that was only emptied is held unless its program's code is learnt |

- **Weighed:** Holding every file that git empties while any empty stump is stashed needs no verb, but holds them for good. Undoing git's deletion after 5 s, as for a copier, makes git fail on finding the file back.
- **Tests:** `TestAnEmptyStumpComesBackHeldHoweverItsStashIsApplied` (two of its three cases gave CI's very output), `TestAStashedStumpComesBackHeldHoweverGitIsRun`, `TestArgumentsThatCouldNotBeReadAreUnknownAndAskedForAgain`,
  `TestAStumpThatIsStashedBeforeItsVerdictComesBackHeld`, `TestAFileThatWasEmptiedByAProgramWhoseEndIsNotLearntIsHeld`. Each failed before.
- **Cost:** Where no exit code can be learnt, a hidden program that empties a file on purpose and ends with it open is held, and was marked.
