package check

import (
	"path"
	"strings"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
)

// A device may move a leaf before it learns that its edit has become a conflict copy. It thereby moves the
// copy, and gives it the original's last name in another directory. Such a twin is still known by its conflict name.

// isTwin reports whether r is that move, or follows it.
func (r *revision) isTwin() bool {
	if r.parent == nil || !record.IsLeaf(r.Path) || strings.Contains(path.Base(r.Path), "conflict") || !strings.Contains(r.parent.name, "conflict") {
		return false
	}
	return r.parent.name != path.Base(r.parent.Path) || r.Device == r.parent.Device && path.Dir(r.Path) != path.Dir(r.parent.Path)
}

// nameTwinReads holds each read of a twin's bytes to the twin's history.
func (c *checker) nameTwinReads() {
	names := map[content.Shape]string{}
	for _, r := range c.log {
		if r.isTwin() && r.shape != content.Absent {
			names[r.shape] = r.name
		}
	}
	for _, e := range c.reads {
		if name, ok := names[e.Read.Shape]; ok && record.Family(name) == record.Family(e.Read.Path) {
			read := *e.Read
			read.Path, e.Read = name, &read
		}
	}
}
