package rebuild

import (
	"fmt"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/mirror"
	"vouch/internal/device/upkeep/unsentlog"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const maxQuestioned = 16 // Ops asked about at once.

// unsentSave is content that a file was given here, and that the servers never heard of in that save.
type unsentSave struct {
	content entry.ContentKey
	name    string
}

// unsentAt allows for a save that has lost a race, and shows under a conflict name.
func unsentAt(content entry.ContentKey, at string) unsentSave {
	return unsentSave{content, conflictNote.ReplaceAllString(path.Base(at), "")}
}

// findUndone learns which waiting ops were lost with the index. It tells the
// person of each, or has its save quarantined whatever revision that equals.
func (r *run) findUndone() error {
	lost, err := r.lostOps()
	if err != nil || len(lost) == 0 {
		return err
	}
	var others []unsentlog.Op
	for _, w := range lost {
		if w.Kind == wire.Kind_FILE && (w.Verb == wire.Op_CREATE || w.Verb == wire.Op_WRITE) {
			if w.Verb == wire.Op_WRITE || w.Size == 0 || conflictNote.Match(w.Path) { // A new file's bytes speak for themselves.
				r.unsent[unsentAt(contentOf(w), string(w.Path))] = true
			}
			r.lostSaves = append(r.lostSaves, w)
		} else {
			others = append(others, w)
		}
	}
	return unsentlog.NoteUndone(r.cfg.Disk, path.Base(r.top()), others)
}

// lostOps returns the listed ops that are not queued, were never committed, and would still change something.
func (r *run) lostOps() ([]unsentlog.Op, error) {
	listed, err := unsentlog.Read(r.cfg.Disk, r.folder.Id)
	if len(listed) == 0 || err != nil {
		return nil, err
	}
	r.noteListed(listed)
	queued := map[string]bool{}
	r.core.Locked(func() {
		for o := range r.core.Queue(r.folder, 0) {
			queued[string(o.Op.Id)] = true
		}
	})
	var doubtful []unsentlog.Op
	tree.InChunks(r.core, listed, func(w unsentlog.Op) {
		if !queued[string(w.ID)] && !isDone(w, r.localAt(string(w.Path)), r.localAt(string(w.From))) {
			doubtful = append(doubtful, w)
		}
	})
	var group errgroup.Group
	group.SetLimit(maxQuestioned)
	for i, w := range doubtful {
		group.Go(func() error {
			_, err := r.cfg.Remote.History(r.core.Context(), &wire.HistoryRequest{Folder: w.Folder, Revision: w.ID})
			if rpc.CodeOf(err) == rpc.NotFound {
				return nil
			}
			doubtful[i].ID = nil
			return err
		})
	}
	err = group.Wait()
	return slices.DeleteFunc(doubtful, func(w unsentlog.Op) bool { return w.ID == nil }), err
}

func contentOf(w unsentlog.Op) entry.ContentKey {
	return entry.ContentKey{Size: w.Size, Hashes: wire.Hash(w.Hashes)}
}

// isDone reports whether the entries at an op's paths are as it would have left them.
func isDone(w unsentlog.Op, at, from tree.File) bool {
	switch w.Verb {
	case wire.Op_DELETE:
		return at.Entry == nil
	case wire.Op_MOVE:
		return at.Entry != nil && from.Entry == nil
	case wire.Op_CREATE, wire.Op_WRITE:
		return at.Entry != nil && at.Kind == w.Kind && at.Saved != nil &&
			entry.KeyOf(at.Saved.Content) == contentOf(w) && string(at.Saved.Content.GetLinkTarget()) == string(w.Target)
	default:
		return at.Entry == nil
	}
}

// NoteLost lists a change that the disk would not take, for good as soon as it takes the line.
func (b *Rebuilder) NoteLost(path, what string) {
	lost := unsentlog.Undone{Path: path, Deed: what, Failed: true}
	isListed := func(u unsentlog.Undone) bool { return u.Path == path }
	if slices.ContainsFunc(b.unwritten, isListed) {
		return
	}
	b.unwritten = append(b.unwritten, lost)
	if len(b.unwritten) == 1 {
		b.core.Spawn(b.writeLost)
	}
}

// writeLost tries once more as the client stops.
func (b *Rebuilder) writeLost() {
	for left, runs := true, true; left && runs; {
		runs = clock.Sleep(b.core.Context(), time.Second)
		var lost []unsentlog.Undone
		b.core.Locked(func() { lost = b.unwritten })
		if unsentlog.AddUndone(b.cfg.Disk, lost...) == nil {
			b.core.Locked(func() {
				b.unwritten = b.unwritten[len(lost):]
				left = len(b.unwritten) > 0
			})
		}
	}
}

// Undone lists the changes that were lost with an index or a write. The core is not locked.
func (b *Rebuilder) Undone() (problems []report.Problem) {
	all := unsentlog.ReadUndone(b.cfg.Disk)
	b.core.Locked(func() { all = slices.Compact(append(all, b.unwritten...)) })
	for _, u := range all[:min(len(all), report.MaxProblems)] {
		fate := ", but the index was lost or put back before that was sent, so it is undone. Do it again if need be"
		if u.Unsure {
			fate = ", but the index was lost or put back after a crash, so that may be undone. Do it again if need be"
		} else if u.Failed {
			fate = ". Save it again"
		}
		problems = append(problems, report.Problem{Path: u.Path, Message: fmt.Sprintf(
			"%s%s. Deleting %s, which lists all %d, ends this notice",
			u.Deed, fate, b.cfg.Disk.Path(unsentlog.UndoneName), len(all))})
	}
	return append(problems, b.forgottenFolders()...)
}

// forgottenFolders names those that no rebuild will reach, since the servers no longer grant them.
func (b *Rebuilder) forgottenFolders() (problems []report.Problem) {
	var awaitsGrants bool
	if b.core.Locked(func() { awaitsGrants = b.InDoubt() && len(b.core.Folders()) == 0 }); awaitsGrants {
		return nil
	}
	names, _ := b.cfg.Mirror.Forgotten() // A failing disk has a notice of its own.
	for _, name := range names {
		problems = append(problems, report.Problem{Path: name, Message: fmt.Sprintf(
			"the index was lost, and this device is no longer a member. Its files are under %s: copy out what you need, and delete that", b.cfg.Disk.Path(mirror.Dir+"/"+name))})
	}
	return problems
}

// reportLostSaves names the unsent saves that left nothing for the quarantine. While the journal of drafts is sound, one may be there under a later name.
func (r *run) reportLostSaves() error {
	if len(r.lostSaves) == 0 {
		return nil
	}
	items, err := r.cfg.Quarantine.List()
	if err != nil {
		return err
	}
	var name string
	r.core.Locked(func() { name = r.folder.Name })
	paths := map[uint64][]string{} // By size.
	for _, item := range items {
		paths[uint64(item.Size)] = append(paths[uint64(item.Size)], item.Path)
	}
	return unsentlog.NoteUndone(r.cfg.Disk, name, slices.DeleteFunc(r.lostSaves, func(w unsentlog.Op) bool {
		return paths[w.Size] != nil && (!r.cfg.Orphanage.anyBody.Holds() || slices.Contains(paths[w.Size], name+"/"+string(w.Path)))
	}))
}
