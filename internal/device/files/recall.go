package files

import (
	"slices"

	"vouch/internal/device/content"
	"vouch/internal/device/verdict"
	"vouch/internal/wire"
)

// What the index cannot explain is safe if the servers once had it, and is otherwise quarantined.

// maxHistoryQuestions is how many files are asked about before the whole folder is.
const maxHistoryQuestions = 64

// unclaimedOf lists what was in flight in a folder, or in any if f is nil.
func (c *Core) unclaimedOf(f *folder) (found []content.Recovered) {
	c.locked(func() {
		found = slices.DeleteFunc(slices.Clone(c.unclaimed), func(r content.Recovered) bool { return f != nil && r.Name.Folder != f.Id })
	})
	return found
}

// settleUnclaimed quarantines the saves and drafts that the index forgot, unless their content is safe.
func (c *Core) settleUnclaimed(unclaimed []content.Recovered, safe func(*wire.Content) bool) error {
	lost := verdict.OfFound(verdict.Found{RecordGone: true})
	for _, found := range unclaimed {
		var err error
		kept := true
		switch {
		case found.Draft != nil && found.Draft.Size() > 0:
			_, err = found.Draft.SetAside(string(lost) + ": it was being written when the index was lost")
		case found.Draft != nil:
			found.Draft.Discard()
			kept = false
		case found.Download || found.Version.Manifest().Content.Size == 0 || safe(found.Version.Manifest().Content):
			kept = false
		default:
			_, err = found.Version.SetAside(string(lost) + ": the index lost this save before it was sent")
		}
		if err != nil {
			return err
		}
		if found.Version != nil {
			found.Version.Retire()
			found.Version.Close()
		}
		c.locked(func() {
			c.unclaimed = slices.DeleteFunc(c.unclaimed, func(other content.Recovered) bool { return other.ID == found.ID })
			c.index.Delete(unheardTable.key(uint64(found.ID)))
			if c.announceChange(); kept {
				c.noteIncident(found.Name.Path, lost)
			}
		})
	}
	if len(unclaimed) == 0 {
		return nil
	}
	return c.store.Tidy()
}

// notePassed runs before a revision from the log replaces another. The log shows that the
// servers had that one too, which spares a question about each file that is out of date.
func (c *Core) notePassed(f *folder, id uint64) {
	if !f.Rebuilding {
		return
	}
	if e := c.get(key{f, id}); e != nil && e.Kind == wire.Kind_FILE && e.Alive() {
		if f.passed == nil {
			f.passed = map[contentKey]uint64{}
		}
		f.passed[keyOf(e.Remote.Content)] = id
	}
}

// recallHistory looks for what is still unexplained among the revisions that have been replaced.
func (r *rebuilder) recallHistory() error {
	unexplained := map[contentKey]string{}
	for _, found := range r.unclaimed {
		if found.Version != nil && !found.Download {
			unexplained[keyOf(found.Version.Manifest().Content)] = pathInFolder(found.Name.Path)
		}
	}
	var paths []string
	for _, stranger := range r.strangers {
		unexplained[keyOf(stranger.Content)] = stranger.path
	}
	r.locked(func() {
		for k := range unexplained {
			if id, ok := r.folder.passed[k]; ok {
				r.safe[k], r.recalled[k] = true, id
			}
		}
	})
	for k, path := range unexplained {
		if !r.safe[k] {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	if paths = slices.Compact(paths); len(paths) > maxHistoryQuestions {
		return r.recall("", unexplained)
	}
	for _, path := range paths {
		_ = r.recall(path, unexplained) // The servers may never have heard of that path.
	}
	if r.anyUnsafe(unexplained) {
		return r.recall("", unexplained)
	}
	return nil
}

func (r *rebuilder) anyUnsafe(contents map[contentKey]string) bool {
	for k := range contents {
		if !r.safe[k] {
			return true
		}
	}
	return false
}

func (r *rebuilder) recall(path string, sought map[contentKey]string) error {
	request := &wire.HistoryRequest{Folder: r.folder.Id, Path: []byte(path)}
	for {
		reply, err := r.cfg.Remote.History(r.ctx, request)
		if err != nil {
			return err
		}
		for _, revision := range reply.Revisions {
			k := keyOf(revision.Content)
			if _, ok := sought[k]; ok && revision.Kind == wire.Kind_FILE && !revision.Deleted && revision.Check() == nil {
				r.safe[k], r.recalled[k] = true, revision.File
			}
			request.AfterSeq = revision.Seq
		}
		if !reply.More || len(reply.Revisions) == 0 {
			return nil
		}
	}
}

func (r *rebuilder) settleInFlight() error {
	err := r.settleUnclaimed(r.unclaimed, func(c *wire.Content) bool { return r.safe[keyOf(c)] })
	for _, found := range r.unclaimed {
		if found.Version != nil && err == nil {
			r.safe[keyOf(found.Version.Manifest().Content)] = true // One copy in quarantine is enough.
		}
	}
	return err
}
