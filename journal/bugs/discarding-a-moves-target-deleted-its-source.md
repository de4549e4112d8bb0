# Discarding the target of a move still deleted its source

- **Who found it:** a model testing the brake.
- **How it showed:** on a stopped device, `mv a b`, `vouch discard b` and `vouch approve` left `a` deleted for everyone. Its bytes were only in history and quarantine.
- **Cause:** history follows the name, so that move is queued as a save of `b` and a deletion of `a`. Nothing tied the two.
- **Fix:** a discarded save takes along the first later deletion of a file with its bytes, and so on through a chain of moves. That holds for `cp a b; rm a` too.
- **Left, and [since fixed](a-failed-jobs-deletion-stood.md):** an empty file or a link that was moved so stays deleted.
- **Cost:** the source's own unsent saves go to quarantine with it. The deletion of a file that merely had equal bytes is undone.
- **Test:** `TestDiscardingTheTargetOfAMoveBringsItsSourceBack`.

**What the fix broke.** A model testing it made a new `a` after the move. The old one came back, and the approved one got a conflict name. A source whose name is taken again now stays deleted (`TestDiscardingTheTargetOfAMoveLeavesALaterFileItsName`).
Its bytes are then only in history and quarantine.

**Chains and swaps.** After `mv b c; mv a b`, the source of `c` is queued as a save, and the deletion of `a` comes before that. So order says nothing. A discard now also takes along the file
that had its bytes on the servers, if that is deleted or holds bytes that yet another has lost. Taking the last of two equal files undid an unrelated deletion, so it takes the first
(`TestDiscardingOneOfAChainOfMovesTakesBackAllThatItNeeds`).

**Names that a moved file took.** A second model renamed three files at random, over no other, and discarded one name: in 19 of 400 runs some content ended in no file. Any later op at a source's name had counted as
a new file there. Now only new bytes keep a name, and a file that was merely moved there goes back too. That left 1 in 4,000: an equal copy at the old name merged with the file that had come back,
and its later saves overwrote that. It now goes along (`TestDiscardingAnyOfRandomRenamesLeavesEachContentInAFile`).
