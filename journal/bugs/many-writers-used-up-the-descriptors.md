# Many writers used up the client's descriptors

**Found by** a tester, a model.

**How it showed.** With a limit of 256 and 300 processes writing, good saves were not sent, and a colleague's could not be read.

**Cause.** Each writer is watched through a descriptor, and nothing bounded those. A writer that got none could not be vouched for.

**Fix.** Watches may have half of the descriptors, less 48, and open files a quarter. A further process gets ENFILE as it opens a file to write, before it has done any work.

**Wrong guesses.** A process that the table knows was let in, but every caller is known from its lookup. With a full half, the caches and the client's own left none, and one run in five still failed.

**Cost.** An open for writing locks the table of processes twice more. Under a low limit, more files are opened anew for each call.

**Test.** `conceded/many-writers-use-up-the-clients-descriptors`.
