package intent

import (
	"bytes"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// These hear of what sync does, which changes whose content a file holds, and where paths lead.

// Origin is whose content a save holds, as entry.Stored records it.
type Origin struct {
	Foreign   bool
	BuiltOn   uint64
	ArrivedNs int64
}

// Arriving runs before sync brings content to an entry.
func (j *Judge) Arriving(e tree.File, stored *entry.Stored) Origin {
	o := Origin{stored.Foreign, stored.BuiltOn, j.tick()}
	if e.Kind != wire.Kind_FILE {
		return o
	}
	// This device's mark, move or touch may carry a colleague's content.
	j.seen.ShowRevision(e.ID, entry.SumOf(stored.Content), e.Remote.GetDevice() == j.cfg.Device && e.Remote.WroteContent())
	v := j.seen.Arriving(e.ID, entry.SumOf(stored.Content))
	if v.Theirs == v.Content {
		v.Theirs = sumOfRemote(e, v.Content)
	}
	o.Foreign, o.BuiltOn = v.Theirs.Is(v.Content), uint64(v.Theirs)
	return o
}

// sumOfRemote allows for an entry that has been in agreement, and so no longer says which revision wrote its content.
func sumOfRemote(e tree.File, content seen.Sum) seen.Sum {
	if e.Remote.ContentId != nil {
		return content.In(e.Remote.ContentId)
	} else if had := entry.VersionOf(e.Saved).Theirs; had.Is(content) {
		return had
	}
	return content.In(e.Remote.Id)
}

// SyncTakes runs before sync takes what an entry holds from its place, and SyncPut once it has put that or something else there.
func (j *Judge) SyncTakes(e tree.File) {
	j.noteOutdated(e)
	j.noteLink(e, e.Place, j.seen.LinkLeft)
}

// SyncPut follows SyncTakes.
func (j *Judge) SyncPut(e tree.File) { j.noteLink(e, e.Place, j.seen.LinkCame) }

// CountAsTheirs has a file's content count as a colleague's, for all but those who could replace it until now.
func (j *Judge) CountAsTheirs(e tree.File) {
	j.seen.Relabel(j.TargetOf(e))
	j.markAsTheirs(e)
}

// markAsTheirs has a file's content count as a colleague's, whoever wrote it.
func (j *Judge) markAsTheirs(e tree.File) {
	v := entry.VersionOf(e.Saved)
	if !v.Theirs.Is(v.Content) {
		v.Theirs = v.Content
	}
	j.markAsBuiltOn(e, v.Theirs, e.Saved.ArrivedNs)
}

func (j *Judge) markAsBuiltOn(e tree.File, theirs seen.Sum, arrivedNs int64) {
	j.core.SetOrigin(e.Key, theirs, arrivedNs)
	j.seen.Disown(e.ID, entry.SumOf(e.Saved.Content))
}

// Queueing runs before an entry's change becomes an op.
func (j *Judge) Queueing(e tree.File, verb wire.Op_Verb) {
	j.leftBy.Remove(e.Key)
	if (verb == wire.Op_CREATE || verb == wire.Op_WRITE) && e.Unsent.Parent == nil { // A stale save leaves the file as it was.
		j.seen.Sent(e.ID, entry.VersionOf(e.Saved))
	}
}

// ExpectRestore hears of an op that this device is about to commit past the core. It
// is the same person's doing, like any local save, so it makes no program stale.
func (j *Judge) ExpectRestore(folder uint64, op *wire.Op) {
	f := tree.FolderWithID(j.core, folder)
	if f == nil {
		return
	}
	if e := j.core.Get(f.Key(op.File)); e.Exists() && bytes.Equal(op.Parent, e.Agreed.GetParent()) {
		j.seen.Sent(e.ID, seen.Version{Content: entry.SumOf(op.Content), Theirs: entry.VersionOf(e.Saved).Theirs})
	}
}
