# A stale save and a deletion took an unread save

- **Who found it:** a model that played random stories on two devices.
- **How it showed:** a stale program emptied a file, and within 400 ms deleted it, ignored it or moved it over another. The colleague's save was gone for everyone.
- **Cause:** a stale save holds no colleague's content, so nobody was stale on it. It never left, and the deletion named the colleague's revision.
- **Fix:** an entry that loses its inode while a stale save waits has its deletion dropped by the servers.
- **Not changed:** repeating both steps is undone again, since each round overwrites the unread save. A second deletion with no save between stands.
- **Test:** `TestAStaleSaveThatNeverLeftTakesNoUnreadSaveWithIt`.
