# A second restore left a folder under its "removed" name

**Found by** a model testing the operator's tools.

**How it showed.** A folder that the first backup lacked was created again, so the device renamed its old copy to `late (removed 1)`. A newer backup then brought the old folder back. It kept that name, and a dead folder kept its own.

**Cause.** A folder was named only when its id was new.

**Fix.** A granted folder that has its removed name takes its own again. Other differences of name are still ignored, since they would mean that an id had been reused.

**Cost.** None.

**Test.** `TestAFolderThatComesBackTakesItsNameAgain`.
