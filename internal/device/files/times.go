package files

import "vouch/internal/wire"

// An inode's ctime, and the time that a change of names gives a directory, say when something
// changed on this device, whoever caused it. They never sync: every device sees the cause itself.

// stamp moves an entry's ctime.
func (c *Core) stamp(e *file) {
	e.ChangedNs = c.now()
	c.saveQuietly(e)
}

// stampNode moves the ctime of a node, which may be nil, under all its names.
func (c *Core) stampNode(n *node) {
	if n == nil {
		return
	}
	now := c.now()
	if n.work != nil {
		n.work.Ctime = now
		return // The end of the draft passes it on.
	}
	if n.orphan != nil {
		n.orphan.ctime = now
	}
	for _, e := range c.entriesOf(n) {
		e.ChangedNs = now
		c.saveQuietly(e)
	}
}

// stampInode moves the ctime of an entry and of its hard links.
func (c *Core) stampInode(e *file) {
	c.stamp(e)
	if n := c.byEntry[e.key]; n != nil {
		c.stampNode(n)
	} else if e.Link != 0 {
		for _, id := range c.lastParts(linkTable.in(e.folder, e.Link)) {
			if other := c.get(key{e.folder, id}); other != nil && other.Link == e.Link {
				other.ChangedNs = e.ChangedNs
				c.saveQuietly(other)
			}
		}
	}
}

// touch moves both times of a directory whose names a program has changed.
func (c *Core) touch(directory *file) {
	c.rounds.NoteNaming()
	c.moveTimes(directory)
}

func (c *Core) moveTimes(directory *file) {
	delete(c.timedAt, directory.key)
	c.stamp(directory)
	directory.TouchedNs = directory.ChangedNs
}

// touchFor is touch for a change that a revision may have caused. Files arrive out of order, so one that is
// older than its directory's time leaves that as tar or cp -a set it, unless a program may have seen it.
func (c *Core) touchFor(directory *file, cause *wire.Revision) {
	switch {
	case !directory.exists():
	case cause.GetSeq() != 0 && cause.Seq < c.timedAt[directory.key] && c.byEntry[directory.key] == nil:
		c.stamp(directory)
	default:
		c.moveTimes(directory)
	}
}

// takeTime has a directory show the time in its attributes, which a revision or a program here has set.
func (c *Core) takeTime(e *file, revision *wire.Revision) {
	e.TouchedNs = 0
	if delete(c.timedAt, e.key); e.isDir() && revision != nil {
		c.timedAt[e.key] = revision.Seq
	}
}

func (c *Core) forgetTimes() {
	if len(c.incoming) == 0 {
		c.timedAt = map[key]uint64{}
	}
}
