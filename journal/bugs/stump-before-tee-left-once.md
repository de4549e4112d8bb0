# A failed producer's half output replaced a good file, once

Open, and not traced.

- **Found by:** One full test run of four, on a busy machine.
- **Showed as:** In `TestOnlyWhatAProgramEndedOnPurposeSyncs/as_it_is`, the row "an exception in a loop before tee" read `half` in place of the good file.
- **Leads:** A race in finding the pipeline's producers. The rule that a process between its fork and its exec is no producer is new, so compare with `b510e50f`.
- **Test:** That row, which is not marked.
