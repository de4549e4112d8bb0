# A manual that can be read

**Problem.** The manual had 38 pages and 63,000 words. Each fix had added its case to the page of its feature, so an artist who wanted to ignore a directory met 19 rows of exceptions.
Figures of five builds stood side by side, and every timer of the protocol was written down twice.

| Option | Verdict |
|---|---|
| Shorten each page where it stands | The exceptions are true, and the independent check is written from them. Dropping them loses the specification |
| Move them to the journal | The journal is not kept current, and these must be |
| **An outline for users, and the exact rules beside their code** | Whoever changes a rule sees its page. It costs a second place to update, but only when the outline changes |

Of the 63,000 words, about 23,000 are now the manual, mostly rewritten. About 22,000 moved almost unchanged into twelve READMEs for contributors, and 5,000 of old figures to [the journal](earlier-figures.md).
The rest was cut: repetition, remarks about releases that can no longer connect, and the timers of the protocol, which are constants in the code.
So the whole text shrank by only a fifth, and what a user has to read by nearly two thirds.

A test holds the manual and the README to 28,000 words, and another checks every page's links, in the tree and in the package.
