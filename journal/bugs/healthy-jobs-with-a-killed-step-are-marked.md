# A healthy job with a killed step is marked

**Found by** rerunning the cases that the sixth release passes. **Open.**

**How it showed.** `{ echo today; timeout 0.1 sleep 5 || true; echo all done; } >f` arrives whole, but marked. The sixth release left no mark.

**Cause.** A failure that was seen now counts whatever the file's size. With `pg_dump` for `sleep`, the same calls leave half a file.

**Not tried:** a row in the table of habits for programs that never have output.

**Test.** None.
