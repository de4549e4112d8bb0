# A marker passes a move that needs a person

- **Who found it:** a model that read the promises against the manual. Promise 7 listed it among its assumptions.
- **How it shows:** `mv job ../archive/; echo moved >DONE`, where `archive` is over its quota. Colleagues see `DONE` beside `job`, for as long as nobody makes room.
- **Cause:** the deletion gives up its turn once its copy needs a person. Nothing that the marker's author wrote is missing: the original stays.
- **Not fixed.** The options, by reasoning:

| Option | Verdict |
|---|---|
| Send the deletion | The file is then in neither folder, but for its author |
| Keep its turn | That keeps the promise, but a full folder stops every later save in a healthy one, and nothing tells a marker from other work |
| Mark the later saves | Every small file would be marked until a person acts. Only those of the mover's job should be, and a move's record does not keep its job |

The last is the one to try.

- **Test:** `TestAMarkerFollowsAMoveWhoseCopyNeedsAPerson`, which is marked.
