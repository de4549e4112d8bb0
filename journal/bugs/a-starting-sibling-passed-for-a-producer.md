# A program that was being started passed for another's producer

- **Who found it:** the independent check, with the fresh seed 9102, an hour after pipelines began to be followed through every thread's children. No release had it.
- **How it showed:** on a device with no fault, a healthy save was held, and then the twelve that were made from it.
- **Cause:** the agent starts writers, with a pipe for their input, and `vouch wait`, from different threads. A child has all its parent's descriptors between its fork and its exec.
  The writer opened its file 1 ms after such a fork began, so the fork was seen with the pipe's writing end. That `wait` timed out and exited 1 before the writer's close: a failed producer.
  This is inferred from the times in the record, which lacks the first hold's reason. Any build tool or farm agent with threads could meet it.
- **Wrong guesses:** the format check taking noise for a known format; a reused process id; the agent's own read of a held file.
- **Fix:** the fork of a program with threads feeds only the pipe that is its standard output. A shell's is excepted, and so is an interpreter's whose parent has closed that end.
- **What was rejected:** asking only whether the parent has the same end. One that gives a short input closes it at once, while the fork may still lack a processor.
- **Test:** `TestAProgramThatAnotherThreadIsStartingFeedsNobody`. Both cases failed before.
