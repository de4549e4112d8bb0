# A copied database that was moved away was lost

- **Found by:** a model, by reading.
- **How it showed:** a new database was copied in, and within its second of waiting for a journal was moved to `NAME~` for the next. It was in no revision. Overwriting it, renaming over it and deleting it first all kept it.
- **Cause:** those three end the wait. A move must not, since the journal may follow it to its new name, and nothing kept the save instead.
- **Fix:** it is kept as other waiting saves are, but only for the next file of its old name. As a revision of the moved file it might lack the journal that came later.
- **Test:** `TestACopiedDatabaseThatIsReplacedAtOnceIsARevision`.
