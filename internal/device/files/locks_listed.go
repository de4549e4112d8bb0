package files

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"vouch/internal/device/entry"
	"vouch/internal/device/ignore"
	"vouch/internal/device/locks"
	"vouch/internal/wire"
)

// A file that its folder lists takes its lock when it is opened for writing.

// Locker takes the locks of listed files, as a locks.Keeper does.
type Locker interface {
	Open(context.Context, locks.File) (opened func(), _ error)
	Opened(locks.File)
}

var patternsPlace = placeIn(wire.RootDirectory, ignore.LocksFileName)

// lockToOpen takes the lock of a listed file that is about to be opened, and opened must follow the open. The core is not locked.
func (c *Core) lockToOpen(number Node, flags int) (opened func(), _ error) {
	var f *folder
	var n *node
	if opensForWriting(flags) && c.cfg.Locker != nil {
		c.mu.Lock()
		if n = c.byNumber[number]; n != nil && n.kind == wire.Kind_FILE && !n.folder.unlisted {
			f = n.folder
		}
		c.mu.Unlock()
	}
	if f == nil {
		return func() {}, nil
	}
	c.readPatterns(f)
	var listed *locks.File
	c.locked(func() {
		entries := c.entriesOf(n)
		if n.orphan.where() != nil { // The open will be repeated on the new revision, and the kernel does that only once.
			entries = c.filesOf(f, n.orphan.entry, nil)
		}
		if i := slices.IndexFunc(entries, c.isListed); i >= 0 && c.lockAgainst(n) == nil {
			listed = &locks.File{Folder: f.Id, ID: entries[i].id}
		}
	})
	if listed == nil {
		return func() {}, nil
	}
	opened, err := c.cfg.Locker.Open(c.ctx, *listed)
	c.mu.Lock()
	defer c.unlock()
	if taken, is := errors.AsType[*locks.TakenError](err); is {
		return nil, c.refuse(f, taken.Lock)
	} else if err != nil {
		c.notify(c.standing(*listed).Path, "a program could not open it for writing, because "+err.Error()+". Open it again after `vouch wait`")
		return nil, syscall.EAGAIN
	}
	if n.orphan.where() != nil && !n.lastChance {
		c.afterwards(opened)
		return nil, syscall.ESTALE
	}
	return opened, nil
}

// lockCreated follows a call that holds its directory in the kernel, and so must not wait. A file that
// continues a name's history gets its lock a moment later. The core is not locked.
func (c *Core) lockCreated(number Node) {
	var f *folder
	c.mu.Lock()
	if n := c.byNumber[number]; n != nil && c.cfg.Locker != nil && !n.folder.unlisted {
		f = n.folder
	}
	c.mu.Unlock()
	if f == nil {
		return
	}
	c.readPatterns(f)
	c.locked(func() {
		if n := c.byNumber[number]; n != nil && c.isListed(c.entryOf(n)) {
			listed := locks.File{Folder: f.Id, ID: n.names[0]}
			c.afterwards(func() { c.cfg.Locker.Opened(listed) })
		}
	})
}

func (c *Core) isListed(e *file) bool {
	return e.exists() && e.Agreed != nil && e.folder.Writer && e.folder.patterns.Match(c.pathWithin(e.folder, e.Place, whereabouts))
}

// readPatterns brings a folder's patterns up to date. The last good ones stay if it cannot. The core is not locked.
func (c *Core) readPatterns(f *folder) {
	var current bool
	c.locked(func() {
		switch e := c.at(f, patternsPlace); {
		case e != nil && e.Kind != wire.Kind_FILE:
			current, f.patternsRead, f.patternsProblem = true, nil, errors.New(ignore.LocksFileName+" is not a regular file")
		case e != nil && e.Saved != nil:
			current = f.patternsRead != nil && entry.SameContent(e.Saved.Content, f.patternsRead)
		case e != nil || c.leaver(f, patternsPlace) != nil: // It is being saved.
			current = true
		default:
			current, f.unlisted, f.patterns, f.patternsRead, f.patternsProblem = true, true, nil, nil, nil
			if c.index.Get(patternsTable.in(f)) != nil {
				c.index.Delete(patternsTable.in(f))
			}
		}
	})
	if current {
		return
	}
	text, read, err := c.readSettings(f, patternsPlace)
	patterns, parseErr := locks.Parse(text)
	c.locked(func() {
		if f.patternsProblem, f.patternsRead = cmp.Or(err, parseErr), nil; err == nil {
			f.patternsRead = read
		}
		if f.patternsProblem == nil {
			f.patterns = patterns
			c.index.Put(patternsTable.in(f), append([]byte{}, text...))
		} else if f.patterns == nil {
			f.patterns, _ = locks.Parse(c.index.Get(patternsTable.in(f))) // It was good when it was stored.
		}
	})
}
