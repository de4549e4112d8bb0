package folder

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"

	"vouch/internal/brake"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// countedHarms bounds the files that one count looks at, once those that are mended have been dropped.
const countedHarms = 2000

// Harms finds how much of what got past the brake still stands. It only remembers what it has read
// of the logs, so that a search is made once, and one that is cut short goes on. The zero value is ready.
type Harms struct {
	mu       sync.Mutex
	searches map[episodeID]*search
}

type episodeID struct {
	folder  uint64
	device  string
	sinceNs int64
}

// search is one episode's part of a log.
type search struct {
	episodeID
	after   uint64 // It has been read this far,
	lastNs  int64  // for an episode that went this far.
	born    map[uint64]bool
	victims []*victim // In the order of their harm.
	byFile  map[uint64]*victim
}

// victim is a file that was harmed, by the revisions from first to last.
type victim struct {
	file, first, last uint64
	content           []byte // Its id after the last, unless that is a deletion.
	sinceNs           int64
}

// Weigh returns copies of stops and records of damage, each with what stands of its harm.
func (h *Harms) Weigh(r kv.Reader, brakes []*wire.Brake) (weighed []*wire.Brake, err error) {
	defer kv.Catch(&err)
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, b := range brakes {
		v, episodes := view{r, b.Folder}, brake.Episodes(b)
		if brake.Stopped(b) {
			episodes = append(brake.Before(v.damage(b.Device), b), episodes...)
		}
		b = b.CloneVT()
		b.Harmed, b.Episodes = &wire.Harmed{}, nil
		for _, e := range episodes {
			h.search(v, episodeID{b.Folder, b.Device, e.SinceNs}, e.LastNs).count(v, b.Harmed)
		}
		weighed = append(weighed, b)
	}
	return weighed, nil
}

// KeepOnly forgets the searches for any but these.
func (h *Harms) KeepOnly(brakes []*wire.Brake) {
	kept := map[episodeID]bool{}
	for _, b := range brakes {
		kept[episodeID{folder: b.Folder, device: b.Device}] = true
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.searches, func(id episodeID, _ *search) bool { return !kept[episodeID{folder: id.folder, device: id.device}] })
}

// Mended reports a weighed record of damage of which nothing stands.
func Mended(b *wire.Brake) bool { return b.State == wire.Brake_DISCARDED && b.Harmed.Files == 0 }

func (h *Harms) search(v view, id episodeID, lastNs int64) *search {
	if h.searches == nil {
		h.searches = map[episodeID]*search{}
	}
	s := h.searches[id]
	if s == nil || s.lastNs > lastNs {
		s = &search{episodeID: id, after: v.lastBy(id.sinceNs - 1), born: map[uint64]bool{}, byFile: map[uint64]*victim{}}
		h.searches[id] = s
	}
	s.lastNs = lastNs
	state := v.state()
	v.scanLog(max(s.after, state.Expired.Seq), func(entry *wire.LogEntry) bool {
		r := entry.Revision
		if r.TimeNs > max(lastNs, state.PeakNs) {
			return false
		}
		if r.Device == s.device && r.Origin == nil && !entry.VersionControl && !isDirectory(r) && r.SaveTimeNs() >= s.sinceNs && r.TimeNs <= lastNs {
			s.note(v, entry)
		}
		s.after = r.Seq
		return true
	})
	return s
}

// note takes in a change that the device made in the episode. A file that it made meanwhile was nobody's to lose.
func (s *search) note(v view, entry *wire.LogEntry) {
	r := entry.Revision
	harmed := s.byFile[r.File]
	switch {
	case harmed != nil && harmed.shownBy(v.replacedBy(entry)):
	case s.born[r.File]:
		return
	case v.harms(entry):
		harmed = &victim{file: r.File, first: r.Seq, sinceNs: r.SaveTimeNs()}
		if len(s.byFile) == 0 { // What led up to it is to be undone too.
			harmed.sinceNs = s.sinceNs
		}
		s.byFile[r.File], s.victims = harmed, append(s.victims, harmed)
	default:
		if entry.Replaces == 0 {
			s.born[r.File] = true
		}
		return
	}
	if harmed.last, harmed.content = r.Seq, nil; !r.Deleted {
		harmed.content = bytes.Clone(r.ContentId)
	}
}

// harms is what the brake counts, and the removals that it takes to have led up to that.
func (v view) harms(entry *wire.LogEntry) bool {
	r, verb, seq := entry.Revision, brake.Replace, entry.Replaces
	if stem := stemOf(r.Place); seq == 0 && stem != nil && brake.Look(entry.Look).Kind() == brake.Noise {
		verb, seq = brake.Accompany, v.head(v.occupant(stem)).GetSeq()
	}
	if seq == 0 || seq > r.Seq {
		return false
	}
	old := v.entry(seq)
	before := brake.Content{Size: old.Revision.Content.GetSize(), Look: brake.Look(old.Look)}
	switch {
	case old.Revision.Deleted || isDirectory(old.Revision):
		return false
	case r.Deleted || before.Size > 0 && r.Content.GetSize() == 0:
		return true
	}
	return !sameStart(old.Revision.Content, r.Content) && brake.Judge(brake.Change{
		Verb: verb, Before: before, After: brake.Content{Size: r.Content.GetSize(), Look: brake.Look(entry.Look)}, Theirs: writerOf(old) != r.Device && !entry.Output, Format: formats.Shard,
	}) != brake.None
}

// shownBy reports a revision that has the harm: itself, through a move or a touch, or by a rewind that did not go back far enough.
func (c *victim) shownBy(r *wire.Revision) bool {
	from := r.Origin.GetContent()
	return r.Seq <= c.last || !r.Deleted && bytes.Equal(r.ContentId, c.content) || from >= c.first && from <= c.last
}

// stands is over once someone has saved, restored or deleted the file, or given its name to another, or once there is nothing to go back to.
func (s *search) stands(v view, c *victim, names paths, expired uint64) bool {
	head := v.head(c.file)
	if head == nil || c.first <= expired || !c.shownBy(head) {
		return false
	} else if !head.Deleted {
		return true
	}
	there, _ := v.lookup(names.of(head)) // It finds nothing only once the name has been purged.
	return len(there) > 0 && (there[0].Deleted || s.born[there[0].File])
}

func (s *search) count(v view, sum *wire.Harmed) {
	names, expired := newPaths(v.head), v.state().Expired.Seq
	defer func() { s.victims = slices.DeleteFunc(s.victims, func(c *victim) bool { return c == nil }) }()
	for i, c := range s.victims {
		if !s.stands(v, c, names, expired) {
			s.victims[i] = nil
			continue
		}
		if sum.More = sum.Files == countedHarms; sum.More {
			return
		}
		sum.Files, sum.SinceNs = sum.Files+1, min(cmp.Or(sum.SinceNs, c.sinceNs), c.sinceNs)
	}
}
