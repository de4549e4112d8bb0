package intent

import (
	"iter"
	"os"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/rules/written"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Inode is a file as programs have it open. Each is comparable.
type Inode interface {
	Number() uint64
	// Names returns its entries: several with hard links, and none once it is unlinked.
	Names() (*tree.Folder, []uint64)
	// Orphan is nil while it has a name.
	Orphan() *Orphan
	Handles() iter.Seq[*Handle]
	// Draft and Bytes describe its unfinished save. Draft is nil if it has none.
	Draft() *Draft
	Bytes() *content.Draft
	FormerPaths() *FormerPaths
	// AwaitEnding returns once its draft is no longer being examined or sealed. The core is not locked.
	AwaitEnding()
}

// Orphan is what an inode that lost its name still shows.
type Orphan struct {
	Saved *entry.Stored
	Name  []byte // Its last.
	// If a remote revision took the name, these are its place, the revision that it had, and the entry that is there now.
	Place  *wire.Place
	Parent []byte
	Entry  uint64
}

func (o *Orphan) wasReplaced() bool { return o != nil && o.Place != nil }

// Handle is an open file, and the evidence of its programs.
type Handle struct {
	Inode   Inode
	Opener  Process
	Flags   int
	Wrote   bool // It changed the inode's current draft.
	Flushed bool // A descriptor of it was closed, so its release may be on its way.
	Use     *Use // Nil if it cannot write.

	closed        bool      // A descriptor of it was closed since it wrote.
	failed        string    // Why a write through it never reached a draft.
	written       held.Span // In the current draft.
	harm          seen.Harm // The most that it has done to the last save, in the current draft.
	overwriting   seen.Overwriting
	beganDraft    bool // Its first edit was the draft's, which nothing had made stale.
	misreading    seen.Misreading
	isWatched     bool              // Each of its reads is heard of.
	awaitsCommand bool              // As in seen.Program.
	readTo        int64             // The furthest end of those that showed the last save.
	readers       map[Process]int64 // The furthest end of each one's, but for the opener.
}

// Access is one of os.O_RDONLY, O_WRONLY and O_RDWR.
func (h *Handle) Access() int { return h.Flags & (os.O_WRONLY | os.O_RDWR) }

// Writable reports either of the last two.
func (h *Handle) Writable() bool { return h.Access() != os.O_RDONLY }

// Restart runs when what it wrote is no part of the inode's next save.
func (h *Handle) Restart() {
	if h.Wrote, h.written = false, (held.Span{}); h.Use != nil {
		h.Use.Restart()
		h.Use.Unmark()
		h.Use.passed, h.Use.inputs, h.Use.idleReader, h.Use.productReader = nil, nil, nil, nil
	}
}

// Draft is the evidence about how an inode's unfinished save was written.
type Draft struct {
	held.Record
	Author  *seen.Program    // Whose save it is. Nil if it only appends.
	Opener  Process          // Of the handle that wrote last.
	LastUse *Use             // The same.
	Mapped  bool             // Any writable handle may have written.
	Plain   bool             // It had a write that was not of mapped pages.
	Mixes   bool             // It is a stale patch on other bytes than its program knows.
	Patch   *Patch           // Set with Mixes, unless that is through a mapping.
	Failure string           // Why this device cannot have a finished save in it.
	Ended   finished.Verdict // On the handles that have been released.
	Marks   finished.Marks
	Survey  *held.Survey // Nil if it has changed since.
	Ctime   int64
	Changes uint64
	Synced  bool
	Ending  bool // It is being examined or sealed, with the core unlocked.

	follows       seen.Sum      // The content that it replaced, once it is a save.
	savedBy       *seen.Program // Of the save that it was made of, to be held.
	untouched     int64         // How much of its start is surely as in the last save.
	writers       []Process
	readers       []draftReader
	lastWriter    Process
	refused       []refusedWrite
	syncedChanges uint64
	sent          *written.Save // By a program that is many, in this run.
	fsyncs        finished.Fsyncs
	trace         *held.Trace                                // Nil until a program has read it.
	printedAt     uint64                                     // One more than Changes when that took its bytes.
	inputs        []*Draft                                   // Those of its handles' uses.
	heirs         map[uint64]func(reason string, holds bool) // These mark the saves that were made from it before it was judged, by inode.
	// Those saves, and its readers, go on to await what it does once it is a save.
	madeInto   []tree.Key
	readBy     map[finished.ID]bool
	isAccepted bool
	// isRedirection has only been emptied by a shell. It is judged again by the command that writes it.
	isRedirection bool
	// isUnheld was made from a held file, and only its being ignored keeps it from being held too.
	isUnheld bool
}

// Edit is one change to a file's bytes.
type Edit struct {
	Offset, End int64  // It leaves everything below Offset alone.
	Data        []byte // If it is a write.
	Empties     bool
}

func (e Edit) asSeen() seen.Edit {
	return seen.Edit{Offset: e.Offset, End: e.End, HasData: e.Data != nil, Empties: e.Empties}
}

// entryOf returns one of an inode's entries, or none.
func (j *Judge) entryOf(n Inode) tree.File {
	if f, ids := n.Names(); len(ids) > 0 {
		return j.core.Get(f.Key(ids[0]))
	}
	return tree.File{}
}

func (j *Judge) entriesOf(n Inode) []tree.File {
	f, ids := n.Names()
	entries := make([]tree.File, len(ids))
	for i, id := range ids {
		entries[i] = j.core.Get(f.Key(id))
	}
	return entries
}

func countNames(n Inode) int {
	_, ids := n.Names()
	return len(ids)
}

// savedOf returns an inode's last finished save, or nil.
func (j *Judge) savedOf(n Inode) *entry.Stored {
	if lost := n.Orphan(); lost != nil {
		return lost.Saved
	}
	return j.entryOf(n).Saved
}

func (j *Judge) savedSize(n Inode) int64 { return int64(j.savedOf(n).GetContent().GetSize()) }

// draftOf returns an entry's draft, or nil.
func (j *Judge) draftOf(k tree.Key) *Draft {
	if n := j.core.InodeOf(k); n != nil {
		return n.Draft()
	}
	return nil
}

func anyOf(handles iter.Seq[*Handle], matches func(*Handle) bool) bool {
	for h := range handles {
		if matches(h) {
			return true
		}
	}
	return false
}

func isBeingWritten(n Inode) bool { return anyOf(n.Handles(), func(h *Handle) bool { return h.Wrote }) }

// isShared reports whether some name of an inode does not stay here.
func (j *Judge) isShared(n Inode) bool {
	return slices.ContainsFunc(j.entriesOf(n), func(e tree.File) bool { return !j.rules.StaysHere(e) })
}
