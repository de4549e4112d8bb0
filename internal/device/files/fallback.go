package files

import (
	"cmp"
	"slices"
	"time"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/order"
	"vouch/internal/wire"
)

// A name never shows less than a program has seen of it, so offline it may be stuck with a part of a new revision.
// The last whole one then shows beside it. That is no entry: it cannot be changed, and it does not sync.

type fallback struct {
	place     *wire.Place
	inode     uint64
	node      Node // The last that the kernel was given.
	dismissed bool // A program has deleted it.
}

// reviewFallback follows every change to an entry, and to the connection.
func (c *Core) reviewFallback(e *file) {
	var place *wire.Place
	if isComing(e) && e.LastWhole().GetContent().GetSize() > 0 && c.isOffline(e.folder) && !c.copying[e.key] && !order.MayGoBack(e.Entry) {
		place = lastWholeBeside(e.Place)
	}
	if old := c.fallbacks[e.key]; old != nil && !old.place.EqualVT(place) {
		c.hideFallback(e.folder, old)
		delete(c.fallbacks, e.key)
	}
	if place != nil && c.fallbacks[e.key] == nil {
		c.fallbacks[e.key] = &fallback{place: place, inode: c.newID()}
		c.invalidateName(e.folder, place)
	}
}

func (c *Core) hideFallback(f *folder, b *fallback) {
	if n := c.byNumber[b.node]; n != nil {
		n.lingerUntil = time.Time{}
		c.letGo(n)
	}
	c.invalidateName(f, b.place)
}

// showsFallback is false if a real file has the name.
func (c *Core) showsFallback(k key) bool {
	b, e := c.fallbacks[k], c.get(k)
	return !b.dismissed && isComing(e) && e.LastWhole() != nil && c.at(k.folder, b.place) == nil
}

// hasShownFallback reports whether a file has one that any program has seen.
func (c *Core) hasShownFallback(e *file) bool {
	b := c.fallbacks[e.key]
	return b != nil && b.node != 0 && c.showsFallback(e.key)
}

// fallbacksIn returns the files whose fallbacks show in a directory.
func (c *Core) fallbacksIn(directory *file) (stuck []*file) {
	for k, b := range c.fallbacks {
		if directory != nil && directory.key == (key{k.folder, b.place.Directory}) && c.showsFallback(k) {
			stuck = append(stuck, c.get(k))
		}
	}
	slices.SortFunc(stuck, func(a, b *file) int { return cmp.Compare(a.id, b.id) })
	return stuck
}

// fallbackAt returns the file whose fallback has a name, or nil.
func (c *Core) fallbackAt(directory Node, name string) *file {
	if len(c.fallbacks) == 0 {
		return nil
	}
	parent, _ := c.directory(directory)
	return c.fallbackIn(parent, name)
}

func (c *Core) fallbackIn(directory *file, name string) *file {
	for _, e := range c.fallbacksIn(directory) {
		if string(c.fallbacks[e.key].place.Name) == name {
			return e
		}
	}
	return nil
}

// fallbackNode returns a node like one that sync has replaced, which stays openable while the kernel knows it.
func (c *Core) fallbackNode(e *file) *node {
	b, whole := c.fallbacks[e.key], e.LastWhole()
	if n := c.byNumber[b.node]; n != nil && n.lingers() {
		return n
	}
	c.lastNode++
	n := &node{
		id: c.lastNode, folder: e.folder, kind: wire.Kind_FILE, inode: b.inode, lineage: Lineage(b.inode), lingerUntil: time.Now(), version: c.openWhole(e),
		orphan: &orphan{saved: whole.CloneVT(), ctime: e.Ctime(), entry: e.id, isFallback: true},
	}
	b.node, c.byNumber[n.id] = n.id, n
	return n
}

// offerFallbacks begins a listing, and reports whether it is to go on.
func (c *Core) offerFallbacks(directory *file, after uint64, offer func(n *node, name string, cookie uint64) bool) bool {
	for i, e := range c.fallbacksIn(directory) {
		if cookie := uint64(firstCookie + i); cookie > after && !offer(c.fallbackNode(e), string(c.fallbacks[e.key].place.Name), cookie) {
			return false
		}
	}
	return true
}

// dismissFallback takes the deletion of a name, if that is a fallback's.
func (c *Core) dismissFallback(directory Node, name string) bool {
	e := c.fallbackAt(directory, name)
	if e != nil {
		c.fallbacks[e.key].dismissed = true
		c.hideFallback(e.folder, c.fallbacks[e.key])
	}
	return e != nil
}

// keepFallback runs before a program takes a file from its name. A fallback that any program has seen becomes
// an ordinary file, since a call on one name must not take another away: it may be meant to take the first one's place.
func (c *Core) keepFallback(e *file) (wasSeen bool) {
	if !c.hasShownFallback(e) {
		return false
	}
	b := c.fallbacks[e.key]
	kept, whole := c.add(key{e.folder, c.newID()}, wire.Kind_FILE), e.LastWhole()
	kept.Earlier, e.Earlier = e.Earlier[:slices.Index(e.Earlier, whole)], nil
	for _, stored := range append(kept.Earlier, whole) {
		stored.Parent = nil // It belongs to the other file's chain.
	}
	if leaver := c.leaver(e.folder, b.place); leaver != nil {
		c.publish(leaver, true)
	}
	kept.Place, kept.Inode, kept.ChangedNs = b.place, b.inode, e.Ctime()
	c.noteSave(kept, whole, c.newOpID(), nil, nil)
	c.save(e)
	return true
}

// keepBothRevisions is keepFallback for a call that destroys the file. Nobody here could read
// its newest revision, so that wins, as it would have if the name had gone back.
func (c *Core) keepBothRevisions(e *file) {
	if c.keepFallback(e) && e.Agreed != nil {
		e.Agreed = &entry.Agreed{Parent: noRevision, Place: e.Agreed.Place}
	}
}

func (n *node) isFallback() bool { return n.orphan != nil && n.orphan.isFallback }

// isReadOnly reports whether no change to a node could be kept.
func (n *node) isReadOnly() bool { return !n.folder.Writer || n.isFallback() }
