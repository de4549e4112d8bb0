// Package wipe removes from a lost device the files that the servers have, and keeps all that may be only there.
//
// Nothing that it does becomes an op. If the device is enrolled again, it lists its folders anew and sends what it kept.
package wipe

import (
	"cmp"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Core is what a wipe asks of the file system. It is locked for all but the last four.
type Core interface {
	tree.Tree
	IsQueued(tree.Key) bool
	IsOpen(tree.Key) bool
	// NeedsJournal reports a database whose latest commits are in the journal beside it.
	NeedsJournal(tree.File) bool
	// SendsBytes reports an entry with content in the queue.
	SendsBytes(tree.Key) bool
	// HasChanged reports an entry of which the servers have acknowledged a change from this device.
	HasChanged(tree.Key) bool
	// Follows reports whether a folder has been through the restore of that number, and sent again what that lost.
	Follows(f *tree.Folder, restored uint64) bool
	// Claimed returns what the servers must account for before an entry is dropped, if anything.
	Claimed(tree.File) *wire.Revision
	// HasBytes reports an entry with some of its content on this disk.
	HasBytes(tree.File) bool
	// ListAnew has a folder's next connection begin with a snapshot, which is judged by the position that it had.
	ListAnew(*tree.Folder)
	// ForgetWork keeps a later restore from having deletions sent again, without the saves that went with them.
	ForgetWork(*tree.Folder)
	// ShowAnew follows a change to whether a folder is forgotten.
	ShowAnew(*tree.Folder)
	// Drop removes an entry, and DropBytes its content alone.
	Drop(tree.Key)
	DropBytes(k tree.Key, bytes int64)
	Settle(thoroughly bool) error
	// Leftovers gives up downloads, and counts the bytes in the store that no entry or op uses.
	Leftovers() (int64, error)
	// RewriteLogs rids the index and the journal of the names, links and attributes that they once had.
	RewriteLogs() error
	// HasForgottenFolder reports a plain copy of a folder that the index does not know.
	HasForgottenFolder() (bool, error)
}

// facts are what decide an entry's fate.
type facts struct {
	*entry.Entry
	queued, sendsBytes, needsJournal bool
	mayBeLost                        bool // The servers cannot account for its revision.
}

type fate int

const (
	drop     fate = iota
	keepName      // Its unsent change is a move, a deletion or new attributes.
	keep
)

func (e facts) fate() fate {
	isOnlyHere := e.Place != nil && (e.Agreed == nil || e.Ignored || !e.Alive() && e.queued)
	switch {
	case isOnlyHere || e.Draft != nil || e.Unsent != nil || e.sendsBytes || e.needsJournal || e.OnlyCopy || e.mayBeLost:
		return keep
	case e.queued || e.AttributesUnsent || e.Vacated():
		return keepName
	}
	return drop
}

const (
	indexLost = "its index is lost, so it cannot tell them from unsent work"
	inUse     = "their bytes are still in use"
	unproven  = "the servers have yet to confirm that they have them"
)

// Run wipes every folder, and may be repeated. It adds the servers' proofs to the order.
func Run(core Core, servers Servers, order *wire.Wipe) *wire.WipeReport {
	report, proofs := &wire.WipeReport{}, gatherProofs(core, servers, order)
	for _, f := range tree.AllFolders(core) {
		w := wiper{Core: core, report: report, needed: map[uint64]bool{}}
		var failure string
		core.Locked(func() {
			switch proof := proofs[f.Id]; {
			case f.Rebuilding:
				failure = indexLost
			case proof == nil:
				failure = unproven
			default:
				follows := core.Follows(f, order.Restored)
				w.proof, w.hasExpired = proof, follows && proof.Standing == wire.Proof_FORGOTTEN
				if core.ListAnew(f); follows && proof.Standing == wire.Proof_SHARED {
					core.ForgetWork(f)
				}
			}
		})
		if report.Failure = cmp.Or(failure, report.Failure); failure == "" {
			w.folder(f)
		}
	}
	err := core.Settle(true)
	left, unlisted := core.Leftovers()
	forgotten, unread := core.HasForgottenFolder()
	switch err = cmp.Or(err, unlisted, unread, core.RewriteLogs()); {
	case err != nil:
		report.Failure = "its disk failed: " + err.Error()
	case forgotten:
		report.Failure = indexLost
	case left > 0:
		report.Failure = cmp.Or(report.Failure, inUse)
	}
	return report
}

// Unable is the report of a device that does not know its folders.
func Unable() *wire.WipeReport { return &wire.WipeReport{Failure: indexLost} }

type wiper struct {
	Core
	report     *wire.WipeReport
	hasExpired bool
	isForced   bool // Everything goes.
	proof      *wire.Proof
	needed     map[uint64]bool // Directories in which something stays, or was.
}

func (w wiper) folder(f *tree.Folder) {
	type directory struct {
		tree.Key
		depth int
	}
	var directories []directory
	w.Each(f, func(e tree.File) {
		if e.Kind != wire.Kind_DIRECTORY {
			w.entry(e)
		} else if !e.IsRoot() {
			directories = append(directories, directory{e.Key, len(w.Path(e))})
		}
	})
	slices.SortFunc(directories, func(a, b directory) int { return cmp.Compare(b.depth, a.depth) })
	tree.InChunks(w, directories, func(d directory) {
		for range w.Children(d.Key) { // Programs go on working.
			w.needed[d.ID] = true
			break
		}
		if e := w.Get(d.Key); e.Entry != nil {
			w.entry(e)
		}
	})
}

func (w wiper) factsOf(e tree.File) facts {
	// After a long absence, what the servers lack has probably expired. As in a snapshot, only its author keeps it.
	_, lacks := slices.BinarySearch(w.proof.Lacking, e.ID)
	return facts{e.Entry, w.IsQueued(e.Key), w.SendsBytes(e.Key), w.NeedsJournal(e), lacks && (!w.hasExpired || w.HasChanged(e.Key))}
}

func (w wiper) entry(e tree.File) {
	switch fate := w.factsOf(e).fate(); {
	case w.isForced:
		if !e.Folder.Member { // Otherwise it has been granted again, and its snapshot has begun.
			w.Drop(e.Key)
		}
		return
	case fate != keep && e.Exists() && w.IsOpen(e.Key): // Its program may yet write, and that would go nowhere.
		w.report.Failure = cmp.Or(w.report.Failure, inUse)
	case fate != keep && awaitsReading(w, w.proof, e):
		w.report.Failure = cmp.Or(w.report.Failure, unproven)
	case fate == drop && !w.needed[e.ID]:
		w.Drop(e.Key)
		return
	case e.Kind == wire.Kind_DIRECTORY, fate == keep && !e.Exists() && !w.SendsBytes(e.Key):
	case fate == keep:
		if w.report.Kept++; len(w.report.Paths) < wire.MaxWipePaths {
			w.report.Paths = append(w.report.Paths, []byte(w.Path(e)))
		}
	case e.Kind == wire.Kind_FILE && e.Saved.GetContent().GetSize() > 0:
		w.DropBytes(e.Key, int64(e.Saved.Content.Size))
	}
	for _, place := range []*wire.Place{e.Place, e.Agreed.GetPlace(), e.Remote.GetPlace()} {
		w.needed[place.GetDirectory()] = true
	}
}
