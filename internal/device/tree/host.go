package tree

import (
	"cmp"
	"context"
	"iter"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/store/content"
	"vouch/internal/wire"
)

// Host is all that the core offers to every part. What else a part needs is in its own Core interface.
type Host interface {
	Tree
	Queues
	Jobs
	// PathWithin returns a place's path from its folder's root.
	PathWithin(*Folder, *wire.Place) string
	// Leavers yields the entries that have left a directory without an op saying so yet.
	Leavers(directory Key) iter.Seq[uint64]
	// Open opens an entry's last save.
	Open(Key) (*content.Version, error)
	// Skim is Each, but visits a plain file only if skim, which must not change the index, asks for that.
	Skim(f *Folder, skim func(id uint64, p entry.Plain) bool, visit func(File))
}

// Op is a queued op. Only the core changes one.
type Op struct {
	*outbox.Pending
	Folder *Folder
	Owner  any // The core's own record of it.
}

// Key names its entry.
func (o Op) Key() Key { return o.Folder.Key(o.Entry) }

// SavesContent reports the save of a file or a link.
func (o Op) SavesContent() bool { return o.Op.Content != nil }

// Save returns what an op that has bytes stores.
func (o Op) Save() *entry.Stored {
	saved := o.Bytes.CloneVT()
	saved.Attributes, saved.Content, saved.Resumed, saved.Doubt = o.Op.Attributes, o.Op.Content, o.Op.Resumed, o.Op.Doubt
	return saved
}

// LeavesName reports a move or a deletion.
func (o Op) LeavesName() bool { return o.Op.Verb == wire.Op_MOVE || o.Op.Verb == wire.Op_DELETE }

// Queues is for callers that have the core locked.
type Queues interface {
	// Queue yields a folder's ops after a position, oldest first.
	Queue(f *Folder, after uint64) iter.Seq[Op]
	OpsOf(Key) []Op
	IsQueued(Key) bool
	HasOp(k Key, matches func(Op) bool) bool
	// LastOp is for an entry that is queued.
	LastOp(Key) Op
}

// Jobs is how a part has work done later. All but the contexts need the core locked.
type Jobs interface {
	// Context ends as the core closes. Reads under LocalContext fetch nothing.
	Context() context.Context
	LocalContext() context.Context
	// Spawn runs work in the background. Review does too, and has `vouch wait` wait for it.
	Spawn(func())
	Review(func())
	// Afterwards runs work once the transaction has ended, before its caller returns.
	Afterwards(func())
	// Revisit has the transaction see what an entry needs before it ends.
	Revisit(Key)
	// Announce wakes those in Until.
	Announce()
	WantUpkeep()
	// Notify tells the person of something that is over.
	Notify(path, message string)
}

// PlaceIn makes a place.
func PlaceIn(directory uint64, name string) *wire.Place {
	return &wire.Place{Directory: directory, Name: []byte(name)}
}

// PathAt starts with the folder's name. The nil place is the folder itself.
func PathAt(h Host, f *Folder, place *wire.Place) string {
	if place == nil {
		return f.Name
	}
	return f.Name + "/" + h.PathWithin(f, place)
}

// Parent returns none for a folder's root, and for an entry that has no name.
func Parent(r Reader, e File) File {
	if e.Place == nil {
		return File{}
	}
	return r.Get(e.Folder.Key(e.Place.Directory))
}

// IsDir reports a directory.
func (e File) IsDir() bool { return e.Kind == wire.Kind_DIRECTORY }

// Ino returns the number of its inode.
func (e File) Ino() uint64 { return cmp.Or(e.Inode, e.ID) }

// IsComing reports a file that shows a revision whose bytes are on their way.
func (e File) IsComing() bool { return e.Exists() && e.Saved.GetComing() }

// Lacks reports whether it shows a revision without having its bytes, and could take a body as it is.
func (e File) Lacks() bool {
	return e.Exists() && e.Saved.GetPartial() && e.Saved.Version == 0 && e.Draft == nil && e.Link == 0
}

// OnceIgnored is true of a directory whose new files stay here, even if some of it was accepted.
func (e File) OnceIgnored() bool {
	return e.GetIgnored() && e.Sharing != entry.Sharing_POSTPONED || e.GetSharing() == entry.Sharing_PARTLY_ACCEPTED
}

// IsPrivate is true of what stays here until a person says otherwise.
func (e File) IsPrivate() bool { return e.GetIgnored() && e.OnceIgnored() }
