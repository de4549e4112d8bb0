# A download in pieces is held, and then gets EDQUOT

**Found by** a tester, a model.

**How it showed.** An archive's room was reserved, and its pieces were written in any order, each in an open of its own. The first piece showed a format without its end, so the file was held for replacing a whole one: itself, a piece earlier.

**Cause.** Any content of no known format counted as possibly whole.

**Tried, and undone.** Content of the very same size that begins with zeros was no longer taken for whole. A tester, a model, then showed that this spread poison: over a file on demand, the first piece was not held, and so ended the pending check of the zeros before it, which left unmarked. The rule may apply only where no such check is pending.

**Fix.** That rule, but only for zeros that have no mark, and no pending check against what they replaced. The check against the servers' copy stays strict. Until its last piece, the file is marked as any new cut file is.

**Tests.** `reports/download-in-pieces-is-held-and-gets-edquot`. `transfers/cut-archive-replaces-a-whole-one-on-demand` guards against the poison.
