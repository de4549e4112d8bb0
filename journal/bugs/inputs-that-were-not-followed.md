# Old text went back over a colleague's save from inputs that were not followed

A model found these by typing fifty commands that put an old copy back. The second was an existing test that failed one run in eight, with programs hidden.

| How it showed | Cause | Fix |
|---|---|---|
| `sort x y > f`, where `x` was made from an older `f` | Only a command's last input counted, unless it was `cat` | All do, if its output is piped, redirected or hidden |
| `sed … f > x; v=$(cat x)`, and later `echo $v > f` | `x` was opened before its save had been judged, so it had no makers yet | A draft's writers count too |
| `cp -t /tmp f`, and later `cp -t . /tmp/f` | The last operand was taken for the destination | `-t` names it |
| `cp cur /tmp` and back, where `cur` is a link. A model testing [an earlier fix](outside-copies-held-too-little-and-too-much.md) found it | That fix wanted the copy to have one of the names in the file's real path | The name of a single source counts too |

**Still not followed,** with no code tried. [A later fix](a-writer-was-judged-before-it-had-its-text.md) follows `cat y x`, `mv t f` and equal bytes.

| Command | Why |
|---|---|
| `cat y x > f`, `rsync x f`, `xargs`, `<(cat x)` | The writer is judged as it begins, and has not opened `x` by then, or never does |
| `filter < f > /tmp/x`, `cat f \| tee /tmp/x` | `f` is opened before the output is, and reads from the kernel's cache are not heard of |
| `cat /tmp/x \| filter > f`, `cp /tmp/x t; mv t f`, an archive outside | Another process takes the copy in, and does not touch `f` |
| A copy whose bytes another program has since saved too | Makers are kept by content. Adding to them would bind new work that happens to equal an old copy |

**Cost:** a hidden program that has opened such a copy makes a conflict copy even if it writes another text.

**Tests:** `TestTextThatIsTakenFromAnUnfinishedSaveOverwritesNothingUnread`, and rows of the two `TestTextThatPassesThrough…` tests. What is left [now bears a mark](../staleness-by-the-device.md), or is a conflict copy.
