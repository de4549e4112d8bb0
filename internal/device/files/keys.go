package files

import (
	"iter"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
)

// table is a tree.Table. Those of the core's parts are listed here too, so that no two collide.
type table tree.Table

const (
	folderTable    table = 'f' // folder → entry.Folder
	rulesTable     table = 'i' // folder, and any subdirectory → the bytes of its ignore file
	nestedTable    table = 'J' // folder, subdirectory that has rules → a byte, then those that it has carried through moves
	formerTable    table = 'j' // the same → earlier rules that may yet come back, each ending in a zero byte
	unsharedTable  table = 'z' // folder, directory, name → whether a file has it: once ignored, in a directory that syncs
	entryTable     table = 'e' // folder, file → entry.Entry
	nameTable      table = 'n' // folder, directory, cookie, file
	unsettledTable table = 'u' // folder, file: the entries that recovery looks at
	queueTable     table = 'q' // folder, position → entry.Queued
	postponedTable table = '~' // See postponed.Config.
	linkTable      table = 'l' // folder, link, file
	blockTable     table = 'b' // folder, start of a large block's hash → file
	conflictTable  table = 'c' // folder, file
	defeatTable    table = 'T' // folder, file → the parents whose queued ops have lost
	markedTable    table = '?' // folder, file: its newest revision has a mark of doubt
	oddNameTable   table = 'w' // folder, file: its name may not suit other systems
	mirrorTable    table = 'm' // folder, directory, name: a place where files/ may be out of date
	sharedTable    table = 's' // body → how many use it, if more than one
	garbageTable   table = 'g' // body: nothing uses it
	asideTable     table = 'a' // draft, or any other id → entry.Aside
	owedTable      table = 'Q' // folder, body, file: it is ignored, and only the servers have its bytes
	storedTable    table = 't' // → bytes of content on this disk
	scrubTable     table = 'p' // → when the last background scrub ended; folder → the last file that this one checked
	cachedTable    table = 'r' // folder, file: kept on demand, and reads may have fetched parts of it
	starvedTable   table = 'v' // Set while some file is on demand only for lack of room.
	viewTable      table = 'x' // First release only: process, folder in eight bytes, file → its start, then any stale parent
	hasRunTable    table = 'X' // Set once a client has run, so that programs may have read files.
	arrivedTable   table = 'A' // → the latest Stored.arrived_ns
	countTable     table = 'k' // folder → how many names it has
	evictedTable   table = 'o' // folder: something in it has been put on demand.
	orderTable     table = 'O' // → the content store's order as of the last draft that the index heard of
	unheardTable   table = 'U' // version: a save that the index never heard of, and that is yet to be judged
	workTable      table = 'M' // folder, file → resend.Work
	abandonedTable table = 'H' // folder, a lost history's last fork → how far it was followed
	gapTable       table = 'G' // folder, file → resend.Gaps
	restoreTable   table = 'R' // folder → the number of the last restore that it has caught up with
	incidentTable  table = 'I' // time, id → wire.Incident that the servers have yet to hear of
	lockTable      table = 'L' // folder, directory, name → wire.Lock, as last heard of
	patternsTable  table = 'P' // folder → the last good bytes of its list of files that lock
	deferralTable  table = 'B' // folder → the wire.Deferral that it last met, if a discard may answer that
	withdrawnTable table = 'Y' // folder, op's id: discarded, and the servers have yet to hear of that
	unbrakedTable  table = 'D' // folder → a restore's number, and the time up to which every stop was then over
	notedTable     table = 'N' // → the serial of the last waiting.Note
	evidenceTable  table = 'S' // See package evidence.
	doubtTable     table = 'd' // Set from the loss of an index until every folder is rebuilt; folder: it has caught up
)

var present = tree.Present

func (t table) key(parts ...uint64) []byte           { return tree.Table(t).Key(parts...) }
func (t table) in(f *folder, parts ...uint64) []byte { return tree.Table(t).In(f.shared(), parts...) }

func lastPart(key []byte) uint64      { return tree.LastPart(key) }
func encodeCount(n uint64) []byte     { return tree.EncodeCount(n) }
func decodeCount(value []byte) uint64 { return tree.DecodeCount(value) }

// lastParts lists the last part of every key with a prefix.
func (c *Core) lastParts(prefix []byte) []uint64 {
	return slices.Collect(c.lastPartsFrom(prefix, prefix))
}

func (c *Core) lastPartsFrom(prefix, start []byte) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for key := range c.index.From(prefix, start) {
			if !yield(lastPart(key)) {
				return
			}
		}
	}
}

func (c *Core) deleteAll(prefix []byte) { tree.DeleteAll(c.index, prefix) }

func (c *Core) setFlag(key []byte, on bool) {
	if on {
		c.index.Put(key, present)
	} else {
		c.index.Delete(key)
	}
}

const chunk = tree.Chunk

// eachEntry visits a folder's entries, a chunk to each transaction. The core must not be locked.
func (c *Core) eachEntry(f *folder, visit func(e *file)) {
	c.skimEntries(f, func(uint64, entry.Plain) bool { return true }, visit)
}

// eachBusyEntry is eachEntry, but leaves out the plain files.
func (c *Core) eachBusyEntry(f *folder, visit func(e *file)) {
	c.skimEntries(f, func(uint64, entry.Plain) bool { return false }, visit)
}

// skimEntries is eachEntry, but visits a plain file only if skim, which must not change the index, asks for that.
func (c *Core) skimEntries(f *folder, skim func(id uint64, p entry.Plain) bool, visit func(e *file)) {
	tree.SkimRows(view{c}, c.index, entryTable.in(f), maxDecoded, skim, func(id uint64) {
		if e := c.get(key{f, id}); e != nil {
			visit(e)
		}
	})
}

// inChunks visits items, a chunk to each transaction. The core must not be locked.
func inChunks[T any](c *Core, items []T, visit func(T)) { tree.InChunks(view{c}, items, visit) }
