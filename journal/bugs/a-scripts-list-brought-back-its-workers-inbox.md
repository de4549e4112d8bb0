# A script's list brought back its worker's inbox

**Found by** a tester, a model, reading b4d50d6d.

**How it showed.** Under `run.sh > progress.txt`, a worker converted and deleted each job. A restart of the client held `progress.txt`, and every finished job came back for everyone.

**Cause.** A deletion shares the fate of its program's latest output. "Latest" was asked of the file's opener, the script, and not of the worker that deleted.

**Fix.** It is asked of both.

**Test.** `TestAnInputStaysDeletedIfOnlyItsScriptsListOfOutputsIsUnfinished`.
