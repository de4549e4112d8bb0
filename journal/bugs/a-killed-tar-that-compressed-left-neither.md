# A killed `tar` that compressed left colleagues neither files nor archive

- **Who found it:** a model that tested the client.
- **How it showed:** `tar czf --remove-files` was killed half way. The archive was held, and the deletions stood.
- **Cause:** a deletion was tied only to a file that its program had opened or written, and here `gzip` does both.
- **Fix:** an archiver's deletions are also tied to the file that it feeds. That is a row in the table of habits.
- **Rejected:** any producer. Stopping `worker | tee progress.txt` would bring back all its jobs.
- **Test:** `issues/failed-jobs-deletions`.
