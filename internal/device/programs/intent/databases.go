package intent

// NoteMaker takes each save. Its inode's number is the fact that SQLite made that.
func (j *Judge) NoteMaker(inode uint64, isSQLite bool) { j.seen.Note(inode, isSQLite) }

// MayBeCopied is false only of a database that SQLite is known to have saved last, which can have left no journal behind.
func (j *Judge) MayBeCopied(inode uint64) bool { return !j.seen.IsNoted(inode) }
