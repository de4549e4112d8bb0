package files

import (
	"errors"
	"slices"
	"syscall"

	"vouch/internal/device/sync/locks"
	"vouch/internal/wire"
)

// A file that its folder lists takes its lock when it is opened for writing.

// lockToOpen takes the lock of a listed file that is about to be opened, and opened must follow the open. The core is not locked.
func (c *Core) lockToOpen(number Node, flags int) (opened func(), _ error) {
	var f *folder
	var n *node
	if opensForWriting(flags) && c.cfg.Locker != nil {
		c.mu.Lock()
		if n = c.byNumber[number]; n != nil && n.kind == wire.Kind_FILE && c.locks.MayList(n.folder.shared()) {
			f = n.folder
		}
		c.mu.Unlock()
	}
	if f == nil {
		return func() {}, nil
	}
	c.locks.ReadPatterns(f.shared())
	var listed *locks.File
	c.locked(func() {
		entries := c.entriesOf(n)
		if n.orphan.where() != nil { // The open will be repeated on the new revision, and the kernel does that only once.
			entries = []*file{c.get(key{f, n.orphan.entry})}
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
		c.notify(c.locks.Standing(*listed).Path, "a program could not open it for writing, because "+err.Error()+". Open it again after `vouch wait`")
		return nil, syscall.EAGAIN
	}
	if n.orphan.where() != nil { // Even if the kernel will not try again: no work may begin on the old revision.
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
	if n := c.byNumber[number]; n != nil && c.cfg.Locker != nil && c.locks.MayList(n.folder.shared()) {
		f = n.folder
	}
	c.mu.Unlock()
	if f == nil {
		return
	}
	c.locks.ReadPatterns(f.shared())
	c.locked(func() {
		if n := c.byNumber[number]; n != nil && c.isListed(c.entryOf(n)) {
			listed := locks.File{Folder: f.Id, ID: n.names[0]}
			c.afterwards(func() { c.cfg.Locker.Opened(listed) })
		}
	})
}

func (c *Core) isListed(e *file) bool { return c.locks.IsListed(e.view()) }
