package files

import (
	"cmp"
	"os"
	"strings"

	"vouch/internal/device/rules/report"
	"vouch/internal/device/sync/ignorefiles"
	"vouch/internal/device/sync/locks"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// forLocks is the core as a locks.Core.
type forLocks struct{ view }

func (c *Core) newLocks() *locks.Guard {
	return locks.NewGuard(forLocks{view{c}}, c.index, locks.Tables{Locks: tree.Table(lockTable), Patterns: tree.Table(patternsTable)}, c.cfg.Device)
}

// NoteShownLock is as in package vfs.
func (c *Core) NoteShownLock(p Process, number Node) {
	c.mu.Lock()
	defer c.unlock()
	if c.intent.Inquire(p); c.byNumber[number] != nil {
		c.locks.Shown(c.intent.Program(p), c.entryOf(c.byNumber[number]).view())
	}
}

func (v forLocks) ShowLock(k tree.Key) {
	if n := v.c.byEntry[ownKey(k)]; n != nil {
		v.c.cfg.Kernel.InvalidateAttributes(n.id)
	}
}

func (v forLocks) ReadSettings(f *tree.Folder, place *wire.Place) ([]byte, *wire.Content, error) {
	return ignorefiles.ReadPatterns(v, f, place)
}

// ReviseLocks implements locks.Files. A folder that this device has left has none.
func (c *Core) ReviseLocks(folder uint64, revise func(*locks.Table) []locks.Change) {
	c.locked(func() {
		if f := c.folderWithID(folder); f != nil && f.Member {
			c.locks.Revise(f.shared(), revise)
		}
	})
}

// LockSubject finds what a path names, which may be a name without a file.
func (c *Core) LockSubject(path string) (locks.File, error) {
	c.mu.Lock()
	defer c.unlock()
	return c.locks.Subject(path)
}

// Locks lists every folder's locks as this device last heard of them, and what a person should know about those.
func (c *Core) Locks() ([]report.Lock, []report.Problem) { return c.locks.List() }

// lockAgainst returns another device's lock on a file, under any of its names, or nil.
func (c *Core) lockAgainst(n *node) *wire.Lock {
	if n.folder.locks.Len() == 0 || n.kind == wire.Kind_DIRECTORY {
		return nil
	}
	for _, e := range c.entriesOf(n) {
		if lock := c.locks.Against(e.view()); lock != nil {
			return lock
		}
	}
	return nil
}

// noteLockedOut says why a change that was made here has been undone.
func (c *Core) noteLockedOut(o *op) {
	if o.Outcome.Result == wire.Outcome_DROPPED && strings.Contains(o.Outcome.Reason, wire.LockedBy) {
		c.notify(c.pathAt(o.folder, cmp.Or(o.From, o.Op.Place)), "a change was undone because "+o.Outcome.Reason)
	}
}

func opensForWriting(flags int) bool { return flags&(os.O_WRONLY|os.O_RDWR|os.O_TRUNC) != 0 }

func (c *Core) refuse(f *folder, lock *wire.Lock) error { return c.locks.Refuse(f.shared(), lock) }
func (c *Core) checkUnlocked(e *file) error             { return c.locks.CheckDeparture(e.view()) }
