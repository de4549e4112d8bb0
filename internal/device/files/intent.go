package files

import (
	"io"
	"iter"
	"maps"
	"slices"
	"time"

	"vouch/internal/device/programs/intent"
	"vouch/internal/device/programs/seenfile"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

const (
	consumedTable table = '}' // See intent.Inputs.
	swapTable     table = '|' // See intent.lateMoves.
)

// forIntent is the core as an intent.Core.
type forIntent struct{ view }

func (c *Core) newIntent() *intent.Judge {
	return intent.New(intent.Config{
		Core: forIntent{view{c}}, Rules: c.rules, Aftermath: c.aftermath, Index: c.index, Remote: c.cfg.Remote,
		Tables:    intent.Tables{Views: tree.Table(viewTable), HasRun: tree.Table(hasRunTable), Arrived: tree.Table(arrivedTable), Evidence: tree.Table(evidenceTable), Consumed: tree.Table(consumedTable), Swaps: tree.Table(swapTable)},
		Homes:     seenfile.Homes{State: c.cfg.Disk, Memory: c.cfg.Outside, Boot: c.cfg.Boot},
		Processes: c.cfg.Processes, Self: c.cfg.Self, Device: c.cfg.Device, Clock: c.cfg.Clock, Stopwatch: c.cfg.Stopwatch,
	})
}

// NoteEarlierRun hears that programs could reach these files before, since the machine started.
func (c *Core) NoteEarlierRun() { c.locked(c.intent.NoteEarlierRun) }

// NoteError hears that a read or another call that a process made some time ago has failed through the fault of this device.
func (c *Core) NoteError(p Process, read bool, ago time.Duration) {
	at := c.cfg.Stopwatch().Add(-ago)
	c.locked(func() { c.intent.Mislead(p, read, at) })
}

// NoteLookup follows a lookup of a file with several names, and reports whether the core must hear of the next one too.
func (c *Core) NoteLookup(p Process, directory Node, name string) (isWatched bool) {
	c.mu.Lock()
	defer c.unlock()
	e, err := c.child(directory, name)
	return err == nil && c.intent.FindLink(p, e.shared())
}

// ExpectRestore hears of ops that this device is about to commit past the core.
func (c *Core) ExpectRestore(folder uint64, ops []*wire.Op) {
	inChunks(c, ops, func(op *wire.Op) { c.intent.ExpectRestore(folder, op) })
}

func (v forIntent) EndOfCopy(k tree.Key) []byte      { return v.c.endOfCopy(v.file(k)) }
func (v forIntent) HasShownFallback(k tree.Key) bool { return v.c.hasShownFallback(v.file(k)) }
func (v forIntent) UndoDeletion(k tree.Key)          { v.c.undoDeletion(ownKey(k)) }

func (v forIntent) HasHotJournal(n intent.Inode) bool        { return v.c.hasHotJournal(n.(*node)) }
func (v forIntent) Marker(n intent.Inode) func(string, bool) { return v.c.doubter(n.(*node)) }

func (v forIntent) BytesToCheck(n intent.Inode) io.ReaderAt {
	source, _ := v.c.bytesToCheck(n.(*node))
	return source
}

func (v forIntent) ConflictCopies(f *tree.Folder) []tree.File { return v.c.status.ConflictCopies(f) }

func (v forIntent) IsOvertaken(e tree.File) bool { return v.c.status.MayBeOvertaken(e) }

func (v forIntent) SetOrigin(k tree.Key, builtOn seen.Sum, arrivedNs int64) {
	e := v.file(k)
	e.Saved.BuiltOn, e.Saved.ArrivedNs = uint64(builtOn), arrivedNs
	v.c.saveQuietly(e)
}

func (v forIntent) SetIgnored(k tree.Key, ignored bool) {
	e := v.file(k)
	if e.Ignored = ignored; ignored {
		e.Sharing = entry.Sharing_BY_RULES
	}
	v.c.save(e)
}

func (v forIntent) Annotate(k tree.Key, change func(*entry.Stored)) {
	change(v.file(k).Saved)
	v.c.saveQuietly(v.file(k))
}

func (v forIntent) InodeOf(k tree.Key) intent.Inode {
	if n := v.c.byEntry[ownKey(k)]; n != nil {
		return n
	}
	return nil
}

func (v forIntent) Drafts() iter.Seq[intent.Inode] {
	return mapped(maps.Keys(v.c.working), func(n *node) intent.Inode { return n })
}

func (v forIntent) Handles() iter.Seq[*intent.Handle] {
	return mapped(maps.Values(v.c.handles), (*handle).evidence)
}
func (v forIntent) Awaited() iter.Seq[*intent.Handle] {
	return mapped(maps.Values(v.c.awaited), (*handle).evidence)
}

func (h *handle) evidence() *intent.Handle { return &h.Handle }

func mapped[A, B any](items iter.Seq[A], convert func(A) B) iter.Seq[B] {
	return func(yield func(B) bool) { items(func(item A) bool { return yield(convert(item)) }) }
}

// These make a node an intent.Inode.

func (n *node) Number() uint64                  { return n.inode }
func (n *node) Names() (*tree.Folder, []uint64) { return n.folder.shared(), n.names }
func (n *node) Handles() iter.Seq[*intent.Handle] {
	return mapped(slices.Values(n.handles), (*handle).evidence)
}
func (n *node) Bytes() *content.Draft            { return n.work.draft }
func (n *node) FormerPaths() *intent.FormerPaths { return &n.formerPaths }

func (n *node) Draft() *intent.Draft {
	if n.work == nil {
		return nil
	}
	return &n.work.Draft
}

func (n *node) Orphan() *intent.Orphan {
	if o := n.orphan; o != nil {
		return &intent.Orphan{Saved: o.saved, Name: o.name, Place: o.place, Parent: o.parent, Entry: o.entry}
	}
	return nil
}

func (n *node) AwaitEnding() {
	n.writing.RLock()
	defer n.writing.RUnlock()
}
