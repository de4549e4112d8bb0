# Local users could read a metadata server's files, folder names and profiles

**Found by** a model testing guards and odd input, and one reading the manual.

**How it showed.** Where `data` was a mounted disk of mode 755, another user read names and attributes from the database. Any user got ten folders' names from `/metrics`, and could take profiles.

**Cause.** Pebble made its own directory, with the process's umask. The HTTP address treated loopback as private.

**Fix.** The store makes `raft` with mode 700, and closes one that others can enter. Names and profiles go only to a connection whose other end belongs to root or the server's user, by the kernel's table of sockets. Others get numbers for names.

**Cost.** A Prometheus that runs as another user, or elsewhere, sees `#1` where it saw a name. The alerts use only counts.

**Tests.** `TestOtherUsersCannotReadTheDatabase`, `TestAnotherUserGetsNoFolderNamesOrProfiles`.
