package space

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Only this device's person ends a pin. One that sync deletes waits at each path that colleagues' moves have given it,
// for whatever has one next: a colleague who replaces a tree often moves the old one aside first.

// The second part of these rows' keys in Tables.Evicted. The third is the pinned entry, and the value its paths, oldest first.
const standingPin, waitingPin = 0, 1

// maxPinPaths are kept of each: its first, and its latest.
const maxPinPaths = 8

type pin struct {
	id    uint64
	paths []string
}

func (s *Keeper) pins(f *tree.Folder, state uint64) (all []pin) {
	table := s.tables.Evicted.In(f, state)
	for key, row := range s.index.From(table, table) {
		all = append(all, pin{tree.LastPart(key), strings.Split(string(row), "\x00")})
	}
	return all
}

// Pinned returns the entries at which a folder's pins stand.
func (s *Keeper) Pinned(f *tree.Folder) []uint64 {
	return tree.LastParts(s.index, s.tables.Evicted.In(f, standingPin))
}

// AwaitedPaths returns those at which a folder's pins wait.
func (s *Keeper) AwaitedPaths(f *tree.Folder) (paths []string) {
	for _, p := range s.pins(f, waitingPin) {
		paths = append(paths, p.paths...)
	}
	return paths
}

func (s *Keeper) storePin(f *tree.Folder, state uint64, p pin) {
	if len(p.paths) > maxPinPaths {
		p.paths = slices.Delete(p.paths, 1, 2)
	}
	s.index.Put(s.tables.Evicted.In(f, state, p.id), []byte(strings.Join(p.paths, "\x00")))
	if state == waitingPin {
		s.awaitHeir(f, s.waitingIn(f), p)
	}
}

func (s *Keeper) pathsOf(f *tree.Folder, state, id uint64) []string {
	return strings.FieldsFunc(string(s.index.Get(s.tables.Evicted.In(f, state, id))), func(r rune) bool { return r == 0 })
}

func (s *Keeper) notePinned(e tree.File) {
	if e.Place != nil {
		s.storePin(e.Folder, standingPin, pin{e.ID, []string{s.core.PathWithin(e.Folder, e.Place)}})
	}
}

// endPins takes a choice that overrides those at and beneath an entry.
func (s *Keeper) endPins(top tree.File) {
	isBeneath := func(path string) bool {
		return top.IsRoot() || strings.HasPrefix(path+"/", s.core.PathWithin(top.Folder, top.Place)+"/")
	}
	for _, state := range []uint64{standingPin, waitingPin} {
		for _, p := range s.pins(top.Folder, state) {
			if slices.ContainsFunc(p.paths, isBeneath) {
				s.endPin(top.Folder, state, p)
			}
		}
	}
}

// PassPin runs before an entry takes a revision.
func (s *Keeper) PassPin(e tree.File, r *wire.Revision) {
	if !r.Deleted || e.Keep != entry.Keep_PINNED {
		return
	}
	paths := s.pathsOf(e.Folder, standingPin, e.ID)
	if tree.SetRow(s.index, s.tables.Evicted.In(e.Folder, standingPin, e.ID), nil); e.Place != nil {
		s.storePin(e.Folder, waitingPin, pin{e.ID, append(paths, s.core.PathWithin(e.Folder, e.Place))})
	}
}

// notePlaced hears of each entry that has come to a place, perhaps from another.
func (s *Keeper) notePlaced(e tree.File, from *wire.Place) {
	if from != nil && !from.EqualVT(e.Place) && (e.IsDir() || e.Keep == entry.Keep_PINNED) {
		s.followMove(e, from)
	}
	w := s.waitingIn(e.Folder)
	if len(w.byPath) == 0 {
		return
	}
	for id := range w.byPath[s.core.PathWithin(e.Folder, e.Place)] {
		s.seekHeir(e.Folder, w, id)
	}
}

func (s *Keeper) followMove(e tree.File, from *wire.Place) {
	old := s.core.PathWithin(e.Folder, from)
	for _, state := range []uint64{standingPin, waitingPin} {
		for _, p := range s.pins(e.Folder, state) {
			rest, isMoved := strings.CutPrefix(p.paths[len(p.paths)-1], old)
			if !isMoved || rest != "" && rest[0] != '/' {
				continue
			} else if e.Vacated() && state == standingPin { // Its own person has moved it.
				p.paths = nil
			}
			s.storePin(e.Folder, state, pin{p.id, append(p.paths, s.core.PathWithin(e.Folder, e.Place)+rest)})
		}
	}
}

// waiting finds a folder's waiting pins by path, so that a new name costs nothing for the others. The index says whether one still waits.
type waiting struct {
	byPath map[string]map[uint64]bool // Each is under its paths, and under the directories above them.
	due    map[uint64]bool            // About to be looked at.
}

func (s *Keeper) waitingIn(f *tree.Folder) *waiting {
	if s.waiting[f] == nil {
		s.waiting[f] = &waiting{byPath: map[string]map[uint64]bool{}, due: map[uint64]bool{}}
		for _, p := range s.pins(f, waitingPin) {
			s.awaitHeir(f, s.waiting[f], p)
		}
	}
	return s.waiting[f]
}

func (s *Keeper) awaitHeir(f *tree.Folder, w *waiting, p pin) {
	for path := range p.pathsAndAbove {
		if w.byPath[path] == nil {
			w.byPath[path] = map[uint64]bool{}
		}
		w.byPath[path][p.id] = true
	}
	s.seekHeir(f, w, p.id)
}

func (p pin) pathsAndAbove(yield func(string) bool) {
	for _, path := range p.paths {
		for end := len(path); end > 0; end = strings.LastIndexByte(path[:end], '/') {
			if !yield(path[:end]) {
				return
			}
		}
	}
}

func (s *Keeper) endPin(f *tree.Folder, state uint64, p pin) {
	s.index.Delete(s.tables.Evicted.In(f, state, p.id))
	if w := s.waiting[f]; w != nil && state == waitingPin {
		for path := range p.pathsAndAbove {
			if delete(w.byPath[path], p.id); len(w.byPath[path]) == 0 {
				delete(w.byPath, path)
			}
		}
	}
}

func (s *Keeper) seekHeir(f *tree.Folder, w *waiting, id uint64) {
	isReviewDue := len(w.due) > 0
	if w.due[id] = true; isReviewDue {
		return
	}
	s.core.Review(func() {
		var chosen []string
		s.core.Locked(func() { chosen = s.pinHeirs(f, w) })
		for _, name := range chosen {
			_ = s.recordPins(name, nil) // Only a lost index would miss it.
		}
	})
}

// pinHeirs returns their names in pinsDir.
func (s *Keeper) pinHeirs(f *tree.Folder, w *waiting) (chosen []string) {
	due := slices.Sorted(maps.Keys(w.due))
	if w.due = map[uint64]bool{}; !slices.Contains(s.core.Folders(), f) {
		delete(s.waiting, f)
		return nil
	}
	s.core.WantNames()
	for _, id := range due {
		p := pin{id, s.pathsOf(f, waitingPin, id)}
		for _, path := range p.paths {
			e := s.at(f, path)
			if !e.Exists() || !e.Alive() {
				continue
			}
			s.endPin(f, waitingPin, p)
			s.core.SetKeep(e.Key, entry.Keep_PINNED)
			if s.notePinned(e); e.Saved.GetPartial() {
				s.core.Download(s.core.Get(e.Key))
			}
			s.rekeep()
			chosen = append(chosen, fmt.Sprintf(pinName, f.Id, e.ID, entry.Keep_PINNED))
			break
		}
	}
	return chosen
}

func (s *Keeper) at(f *tree.Folder, path string) tree.File {
	e := s.core.Get(f.Root())
	for name := range strings.SplitSeq(path, "/") {
		if e.Entry != nil {
			e = s.core.At(f, tree.PlaceIn(e.ID, name))
		}
	}
	return e
}
