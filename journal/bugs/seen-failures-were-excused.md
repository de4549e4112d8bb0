# A failure that was seen was excused

- **Found by:** Models testing the client, and trying the faults that this journal admitted.
- **Showed as:** Half files reached colleagues with no mark: after a failed step if the file was new or longer, under `set -eo pipefail` or `set -u`, after Ctrl-C in a loop of builtins, and when `wget` went on to two more files.
  A placeholder stayed empty and unmarked when its program died filling it. A picture replaced a good one 15 ms after its close.
- **Cause:** Every such mark needed the file to have shrunk, a shell's own end never counted, and nobody watched the script above a pipeline.
- **Fix:** A failed step marks a file of any size. So does a shell that fails straight after closing its output. What may only be an answer, or was not seen, takes a second sign: a shorter file, or the script's own failure.
  Only a new file leaves early on its format's proof. The verdict on a draft marks the empty save that its program made before.
- **Tests:** `finished/scripts_test.go`, `TestAPlaceholderIsMarkedIfItsFillingFails`, `TestAScriptThatFailsInTheMiddleOfItsOutputLeavesNoUnmarkedFile`, `issues/excused-failures`.

## What it costs

35 healthy jobs and 16 sick ones each made a new file, three times. The healthy ones were chosen to be hard: nearly all have a step that exits with an error.

| Rule | Healthy jobs marked | Among them |
|---|---|---|
| Before | 0 | |
| Every step that exits with an error counts | 14 | `grep absent f \| wc -l`, a loop whose last test is false, `rm absent \|\| true` |
| A subshell's 1, and that of a command too quick to be named, take a second sign (kept) | 12 | Four scripts that themselves exit with 1 just after the save; `rm absent \|\| true` and its like; a program whose helper fails while the file is open |

Of the sick jobs, three stay silent. Each is [a limit](../../internal/device/programs/README.md#limits), with its twin.

- A picture that replaces another waits like any save: until its program rests, or for 250 ms of its work.
- A `wget` that fails has all its undated downloads of the last minute marked.
- A script's compound output is marked if the client stops within 2 s, before it has seen the script end or go on.

## Wrong turns

- Taking the failure of the process group's leader for the producer's marked `grep absent f | wc -l >f` at every prompt.
- Waiting for the script before the verdict missed one whose `trap` cleans up first, and delayed healthy saves. It is followed afterwards instead.
- A here-document is a pipe with no producer, so the failure just before a writer may be that of `grep -q x f || cat >>f <<END`.
  Counting every code but 1 there marked a here-document after `git rev-parse HEAD || true`, as a model found by attacking this fix. Only a signal counts now.
- Excusing `rm`, `mkdir` and `kill` spared three healthy jobs. That model showed that it silenced `{ date && mkdir work && dump; } >f`.
