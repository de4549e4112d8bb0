package rebuild

import (
	"cmp"
	"path"
	"regexp"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/settle"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/verdict"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// What the index cannot explain is safe if the servers once had it, and is otherwise
// quarantined. The same bytes in another file do not count: it may be a copy that was never sent.

// mystery is a save or a plain file that the index does not explain.
type mystery struct {
	path      string // In its folder.
	file      uint64 // If known.
	former    []content.Name
	hashes    []byte // Its first blocks'.
	temporary bool   // A rename that the journal did not keep may have given it any name.
	unsent    bool   // Whatever revision it equals.
	safe      bool   // The servers had it.
	kept      bool   // The save that it holds is on the servers or in quarantine.
}

// sighting is a file that some content was seen to belong to, and its place then.
type sighting struct {
	file  uint64
	place *wire.Place
}

var conflictNote = regexp.MustCompile(` \(conflict from [^)]*\)`)

// is compares last names only, since directories move. A save keeps its own in a conflict copy.
func (m *mystery) is(seen sighting) bool {
	matches := func(name content.Name) bool {
		return name.File != 0 && name.File == seen.file ||
			conflictNote.ReplaceAllString(path.Base(name.Path), "") == conflictNote.ReplaceAllString(string(seen.place.Name), "")
	}
	return !m.unsent && (m.temporary || matches(content.Name{File: m.file, Path: m.path}) || slices.ContainsFunc(m.former, matches))
}

// maxHistoryQuestions is how many files are asked about before the whole folder is.
const maxHistoryQuestions = 64

// These keep a question to a megabyte.
const maxSought, soughtBlocks = 2048, 16

// unclaimedOf lists what was in flight in a folder, or in any if f is nil.
func (b *Rebuilder) unclaimedOf(f *tree.Folder) (found []content.Recovered) {
	b.core.Locked(func() {
		found = slices.DeleteFunc(slices.Clone(b.unclaimed), func(r content.Recovered) bool { return f != nil && r.Name.Folder != f.Id })
	})
	return found
}

// settleUnclaimed quarantines the saves and drafts that the index forgot, unless they were found to be safe.
func (b *Rebuilder) settleUnclaimed(unclaimed []content.Recovered, judged map[content.ID]*mystery) error {
	lost := verdict.OfFound(verdict.Found{RecordGone: true})
	for _, found := range unclaimed {
		var err error
		kept := true
		found.Name = b.rename(found)
		switch m := cmp.Or(judged[found.ID], new(mystery)); {
		case found.Draft != nil && !found.IsEmpty():
			_, err = found.Draft.SetAside(string(lost) + ": it was being written when the index was lost")
		case found.Draft != nil:
			found.Draft.Discard()
			kept = false
		case found.Download || m.safe || found.Version.Manifest().Content.Size == 0 && !m.unsent: // It may have been the first step of a save.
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
		b.core.Locked(func() {
			b.unclaimed = slices.DeleteFunc(b.unclaimed, func(other content.Recovered) bool { return other.ID == found.ID })
			b.cfg.Index.Delete(b.cfg.Tables.Unheard.Key(uint64(found.ID)))
			if b.core.Announce(); kept {
				b.core.NoteIncident(found.Name.Path, lost)
			}
		})
	}
	if len(unclaimed) == 0 {
		return nil
	}
	return b.cfg.Store.Tidy()
}

// rename puts what was in flight under its folder's present name, where it can be restored.
func (b *Rebuilder) rename(found content.Recovered) content.Name {
	name := found.Name
	b.core.Locked(func() {
		for _, f := range b.core.Folders() {
			if within := pathInFolder(name.Path); f.Id == name.Folder && within != "" {
				name.Path = f.Name + "/" + within
			}
		}
	})
	switch {
	case name == found.Name:
	case found.Draft != nil:
		found.Draft.Rename(name)
	default:
		found.Version.Rename(name)
	}
	return name
}

// NotePassed runs before a revision from the log replaces an entry's. The log shows that the
// servers had that one too, which spares a question about each file that is out of date.
func (b *Rebuilder) NotePassed(k tree.Key) {
	if !k.Folder.Rebuilding {
		return
	}
	if e := b.core.Get(k); e.Entry != nil && e.Kind == wire.Kind_FILE && e.Alive() {
		if b.passed[k.Folder] == nil {
			b.passed[k.Folder] = map[entry.ContentKey]sighting{}
		}
		b.passed[k.Folder][entry.KeyOf(e.Remote.Content)] = sighting{e.ID, e.Remote.Place}
	}
}

// ForgetPassed runs when that log may be of a history that is lost.
func (b *Rebuilder) ForgetPassed(f *tree.Folder) { delete(b.passed, f) }

// explain notes that the servers had some content in a file.
func (r *run) explain(k entry.ContentKey, seen sighting) {
	if r.strange[k] {
		r.present[presence{content: k, directory: seen.place.Directory}] = true
	}
	left := slices.DeleteFunc(r.unexplained[k], func(m *mystery) bool {
		if m.safe = m.is(seen); m.safe {
			m.file = seen.file
		}
		return m.safe
	})
	if r.unexplained[k] = left; len(left) == 0 {
		delete(r.unexplained, k)
	}
}

func (r *run) suspect(c *wire.Content, m *mystery) *mystery {
	m.hashes = c.Hashes[:min(len(c.Hashes), soughtBlocks*wire.HashSize)]
	m.unsent = r.unsent[unsentAt(entry.KeyOf(c), m.path)]
	r.unexplained[entry.KeyOf(c)] = append(r.unexplained[entry.KeyOf(c)], m)
	return m
}

// recallHistory looks for what is still unexplained among the revisions, the cheapest to reach first.
func (r *run) recallHistory() error {
	for _, found := range r.unclaimed {
		if found.Version != nil && !found.Download {
			m := &mystery{path: pathInFolder(found.Name.Path), file: found.Name.File, former: found.Former, temporary: settle.IsTemporary(path.Base(found.Name.Path))}
			r.judged[found.ID] = r.suspect(found.Version.Manifest().Content, m)
		}
	}
	for _, stranger := range r.strangers {
		r.strange[entry.KeyOf(stranger.Content)] = true
		stranger.judged = r.suspect(stranger.Content, &mystery{path: stranger.path})
	}
	r.core.Locked(func() {
		for k := range r.unexplained {
			if seen, ok := r.passed[r.folder][k]; ok {
				r.explain(k, seen)
			}
		}
		for o := range r.core.Queue(r.folder, 0) { // They will reach the servers, or the quarantine.
			if r.core.HasBytes(o) {
				r.explain(entry.KeyOf(o.Op.Content), sighting{o.Op.File, o.Op.Place})
			}
		}
	})
	if len(r.unexplained) > 0 {
		sizes := map[uint64]bool{}
		for k := range r.unexplained {
			sizes[k.Size] = true
		}
		r.core.Skim(r.folder, func(_ uint64, p entry.Plain) bool { return sizes[p.Size] }, func(e tree.File) {
			if e.Kind == wire.Kind_FILE && e.Alive() {
				r.explain(entry.KeyOf(e.Remote.Content), sighting{e.ID, e.Remote.Place})
			}
		})
	}
	var paths []string
	for _, left := range r.unexplained {
		for _, m := range left {
			paths = append(paths, m.path)
		}
	}
	slices.Sort(paths)
	if paths = slices.Compact(paths); len(paths) <= maxHistoryQuestions {
		for _, path := range paths {
			_ = r.recall(path) // The servers may never have heard of that path.
		}
	}
	if len(r.unexplained) > 0 {
		return r.recall("")
	}
	return nil
}

func (r *run) recall(path string) error {
	request := &wire.HistoryRequest{Folder: r.folder.Id, Path: []byte(path)}
	if len(r.unseenParts) == 0 && len(r.unexplained) <= maxSought {
		for _, left := range r.unexplained {
			request.Sought = append(request.Sought, left[0].hashes)
		}
	}
	return r.read(request)
}

func (r *run) read(request *wire.HistoryRequest) error {
	for {
		reply, err := r.cfg.Remote.History(r.core.Context(), request)
		if err != nil {
			return err
		}
		for i, revision := range reply.Revisions {
			if revision.Kind == wire.Kind_FILE && !revision.Deleted && revision.Check() == nil {
				r.explain(entry.KeyOf(revision.Content), sighting{revision.File, revision.Place})
				if k := entry.KeyOf(revision.Content); r.strange[k] && i < len(reply.Paths) {
					r.present[presence{content: k, path: path.Dir(string(reply.Paths[i]))}] = true
				}
				for _, part := range entry.PartsOf(revision.Content) {
					delete(r.unseenParts, part)
				}
			}
			r.noteRecalled(revision)
			request.AfterSeq = revision.Seq
		}
		if !reply.More || len(reply.Revisions) == 0 {
			r.recalledAll = r.recalledAll || len(request.Path) == 0 && request.AfterSeq > 0
			return nil
		}
	}
}

func (r *run) settleInFlight() error {
	for _, found := range r.unclaimed {
		// One copy in quarantine is enough. What passed as a temporary file vouches for no plain one.
		if m := r.judged[found.ID]; m != nil && (!m.safe || !m.temporary) {
			for _, other := range r.unexplained[entry.KeyOf(found.Version.Manifest().Content)] {
				other.kept = other.kept || other.path == m.path
			}
		}
	}
	if len(r.unclaimed) > 0 { // Only they tell which bodies were edited, which the index has taken in.
		if err := r.cfg.Index.Sync(); err != nil {
			return err
		}
	}
	return r.settleUnclaimed(r.unclaimed, r.judged)
}
