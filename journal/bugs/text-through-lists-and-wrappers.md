# Text was lost track of in a list of commands, an append, a pipe or `timeout`

- **Who found it:** a model that tried about 130 everyday ways to read a file and write it back, in a script and on a terminal.
- **How it showed:** each of these replaced a colleague's save that came in between: `{ echo head; cat f; } > t; mv t f`, `cp f t; echo x >> t; mv t f`,
  `cp f t; cat t | sed … > f`, `v=$(timeout 9 cat f); echo "$v" > f`, and, typed, `cat f | sort > /tmp/x; mv /tmp/x f`.
- **Causes:** a content's only maker was the program that opened the file, and an append forgot even that. A pipe carried what a command read, but not who had made that.
  The walk from a reader up to its shell stopped at anything that was no shell. An output counted as a copy only if it was the reader's own.
- **Fix:** every writer is a maker, and a change in place keeps the earlier ones. Makers pass through a pipe, `cat` and `$(…)`. The walks go past a short list of wrappers.
  The output of a reader's parent, or of its typed pipeline, is a copy.
- **What was rejected:** going past any parent that shares its output. `out=$(make)` would then bind a script to all that a compiler had read.
  Keeping the makers of every input: an editor that merely shows a generated file would hold up its generator.
- **What failed:** taking any wrapper for a step of its shell split a typed pipeline in two. Only one that leads its own job is, under a shell with no job control.
- **What is left:** on a terminal, a copy of an outside copy, an archive outside, and `cat /tmp/x | sort > f`. Those commands never touch the mount, so the client does not see them.
  A script that takes the file in again for another purpose, as with `$(wc -l < f)`, has read it.
- **Cost:** each writer of a file is described once. A piped reader on a terminal has up to 16 of its siblings looked at.
- **Tests:** `TestTextThatPassesThroughAPipeOrAFileBesideOverwritesNothingUnread`, `TestTextThatPassesThroughAFileOutsideOverwritesNothingUnread`.

A wider search of the rules found nothing: the colleague's steps were drawn too, over several turns, with the device offline or killed (`TestRandomTurnsDestroyNothingUnread`
and `TestRandomTurnsOfAProgramThatRereadsEndAsOnADisk`, 2,500 seeds each). Nor did 4,000 fresh seeds of each older search, or 1,669 plays on real mounts.
