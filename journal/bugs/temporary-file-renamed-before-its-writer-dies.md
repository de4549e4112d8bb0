# A temporary file's beginning was published, if it was renamed just before its writer died

- **Found by:** The script of an earlier bug, which failed 2 runs of 17 on an overloaded machine.
- **Showed as:** `echo header >r.tmp; timeout -s KILL 1 job >>r.tmp; mv r.tmp report`. Everyone got the header alone as `report`.
- **Cause:** `timeout` dies with its job, so the shell can rename the file while the job still has it open. The earlier save counted as a mere beginning only once the draft was held.
- **Fix:** For a file that was sent under a temporary name, any draft is enough.
- **Cost:** A file with such a name, as any that starts with a dot has, shows under its new name only once its writer has finished.
- **Test:** `TestATemporaryFileThatIsRenamedBeforeItsWriterDiesShowsNoBeginning`.
