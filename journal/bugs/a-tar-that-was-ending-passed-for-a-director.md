# A tar that was ending passed for one that only gives orders

- **Who found it:** CI. `TestAFailingTarReplacesNoArchive` had failed now and then under load.
- **How it showed:** `tar czf good -C absent .` replaced a good archive with an empty one, marked and not held. It took 13 of 300 tries at a load of 100. The test itself passed 120 runs, since it makes one try.
- **Cause:** a parent that still has its child's pipe at a close has not ended the input, and its failure does not count. tar's fork closes a descriptor as it starts. A tar that was exiting just then had its status, and still its pipe, so it was excused and forgotten.
- **Wrong guesses:** a starved tar, and a client that is stopped in bursts. Each held 36 of 36. Then the order of the two questions, which leaves the whole of an exit between them.
- **Fix:** a program that has begun to end gives no orders. 0 of 600 tries then left.
- **Cost:** a whole file is held if such a parent fails at the very moment of its close.
- **Test:** a row of `TestAParentThatEndsItsChildsInputMustNotFail`.
