package files

import (
	"fmt"
	"path"
	"slices"

	"vouch/internal/device/report"

	"golang.org/x/sync/errgroup"

	"vouch/internal/device/entry"
	"vouch/internal/device/waiting"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const maxQuestioned = 16 // Ops asked about at once.

// unsentSave is content that a file was given here, and that the servers never heard of in that save.
type unsentSave struct {
	content entry.ContentKey
	name    string
}

// findUndone learns which waiting ops were lost with the index. It tells the
// person of each, or has its save quarantined whatever revision that equals.
func (r *rebuilder) findUndone() error {
	lost, err := r.lostOps()
	if err != nil || len(lost) == 0 {
		return err
	}
	var others []waiting.Op
	for _, w := range lost {
		if w.Kind == wire.Kind_FILE && (w.Verb == wire.Op_CREATE || w.Verb == wire.Op_WRITE) {
			if w.Verb == wire.Op_WRITE || w.Size == 0 { // A new file's bytes speak for themselves.
				r.unsent[unsentSave{contentOf(w), path.Base(string(w.Path))}] = true
			}
			r.lostSaves = append(r.lostSaves, w)
		} else {
			others = append(others, w)
		}
	}
	return waiting.NoteUndone(r.cfg.Disk, path.Base(r.top()), others)
}

// lostOps returns the listed ops that are not queued, were never committed, and would still change something.
func (r *rebuilder) lostOps() ([]waiting.Op, error) {
	listed, err := waiting.Read(r.cfg.Disk, r.folder.Id)
	if len(listed) == 0 || err != nil {
		return nil, err
	}
	queued := map[string]bool{}
	r.locked(func() {
		for _, o := range r.folder.queue.Ops {
			queued[string(o.Op.Id)] = true
		}
	})
	var doubtful []waiting.Op
	inChunks(r.Core, listed, func(w waiting.Op) {
		if !queued[string(w.ID)] && !isDone(w, r.localAt(string(w.Path)), r.localAt(string(w.From))) {
			doubtful = append(doubtful, w)
		}
	})
	var group errgroup.Group
	group.SetLimit(maxQuestioned)
	for i, w := range doubtful {
		group.Go(func() error {
			_, err := r.cfg.Remote.History(r.ctx, &wire.HistoryRequest{Folder: w.Folder, Revision: w.ID})
			if rpc.CodeOf(err) == rpc.NotFound {
				return nil
			}
			doubtful[i].ID = nil
			return err
		})
	}
	err = group.Wait()
	return slices.DeleteFunc(doubtful, func(w waiting.Op) bool { return w.ID == nil }), err
}

func contentOf(w waiting.Op) entry.ContentKey {
	return entry.ContentKey{Size: w.Size, Hashes: wire.Hash(w.Hashes)}
}

// isDone reports whether the entries at an op's paths are as it would have left them.
func isDone(w waiting.Op, at, from *file) bool {
	switch w.Verb {
	case wire.Op_DELETE:
		return at == nil
	case wire.Op_MOVE:
		return at != nil && from == nil
	case wire.Op_CREATE, wire.Op_WRITE:
		return at != nil && at.Kind == w.Kind && at.Saved != nil &&
			entry.KeyOf(at.Saved.Content) == contentOf(w) && string(at.Saved.Content.GetLinkTarget()) == string(w.Target)
	default:
		return at == nil
	}
}

// undone runs with the core unlocked.
func (c *Core) undone() (problems []report.Problem) {
	all := waiting.ReadUndone(c.cfg.Disk)
	for _, u := range all[:min(len(all), maxProblems)] {
		fate := "before that was sent, so it is undone"
		if u.Unsure {
			fate = "after a crash, so that may be undone"
		}
		problems = append(problems, report.Problem{Path: u.Path, Message: fmt.Sprintf(
			"%s, but the index was lost or put back %s. Do it again if need be. Deleting %s, which lists all %d, ends this notice",
			u.Deed, fate, c.cfg.Disk.Path(waiting.UndoneName), len(all))})
	}
	return problems
}
