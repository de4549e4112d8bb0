package space

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"vouch/internal/device/entry"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Only this device's person ends a pin. One that sync deletes stays with its path, and with the one at which
// it was made, for whatever has those next: a colleague who replaces a tree often moves the old one aside first.

// The second part of these rows' keys in Tables.Evicted.
const (
	waitingPin = 0 // Then the path.
	pinnedAt   = 1 // Then the entry → its path.
)

func (s *Keeper) waitingRow(f *tree.Folder, path string) []byte {
	return append(s.tables.Evicted.In(f, waitingPin), path...)
}

// waitingPins lists the paths of a folder's.
func (s *Keeper) waitingPins(f *tree.Folder) (paths []string) {
	all := s.waitingRow(f, "")
	for key := range s.index.From(all, all) {
		paths = append(paths, string(key[len(all):]))
	}
	return paths
}

func (s *Keeper) notePinned(e tree.File) {
	if e.Place != nil {
		s.index.Put(s.tables.Evicted.In(e.Folder, pinnedAt, e.ID), []byte(s.core.PathWithin(e.Folder, e.Place)))
	}
}

// endWaitingPins takes a choice for a directory, which overrides those beneath it.
func (s *Keeper) endWaitingPins(top tree.File) {
	for _, path := range s.waitingPins(top.Folder) {
		if top.IsRoot() || strings.HasPrefix(path, s.core.PathWithin(top.Folder, top.Place)+"/") {
			s.index.Delete(s.waitingRow(top.Folder, path))
		}
	}
}

// PassPin runs before an entry takes a revision.
func (s *Keeper) PassPin(e tree.File, r *wire.Revision) {
	if !r.Deleted || e.Keep != entry.Keep_PINNED {
		return
	}
	row := s.tables.Evicted.In(e.Folder, pinnedAt, e.ID)
	first := bytes.Clone(s.index.Get(row))
	if tree.SetRow(s.index, row, nil); e.Place == nil {
		return
	}
	if s.index.Put(s.waitingRow(e.Folder, s.core.PathWithin(e.Folder, e.Place)), tree.Present); first != nil {
		s.index.Put(s.waitingRow(e.Folder, string(first)), tree.Present)
	}
	s.seekHeirs(e.Folder)
}

// notePlaced hears of each entry that has a new place.
func (s *Keeper) notePlaced(e tree.File) {
	if e.Keep == entry.Keep_PINNED && e.Vacated() { // It was moved here.
		s.notePinned(e)
	}
	s.seekHeirs(e.Folder)
}

func (s *Keeper) seekHeirs(f *tree.Folder) {
	if s.seeking[f] || len(s.waitingPins(f)) == 0 {
		return
	}
	s.seeking[f] = true
	s.core.Review(func() {
		var chosen []string
		s.core.Locked(func() { chosen = s.pinHeirs(f) })
		for _, name := range chosen {
			_ = s.recordPins(name, nil) // Only a lost index would miss it.
		}
	})
}

// pinHeirs returns their names in pinsDir.
func (s *Keeper) pinHeirs(f *tree.Folder) (chosen []string) {
	delete(s.seeking, f)
	if !slices.Contains(s.core.Folders(), f) {
		return nil
	}
	for _, path := range s.waitingPins(f) {
		e := s.core.Get(f.Root())
		for name := range strings.SplitSeq(path, "/") {
			if e.Entry != nil {
				e = s.core.At(f, tree.PlaceIn(e.ID, name))
			}
		}
		if !e.Exists() || !e.Alive() {
			continue
		}
		s.index.Delete(s.waitingRow(f, path))
		s.core.SetKeep(e.Key, entry.Keep_PINNED)
		if s.notePinned(e); e.Saved.GetPartial() {
			s.core.Download(s.core.Get(e.Key))
		}
		s.rekeep()
		chosen = append(chosen, fmt.Sprintf(pinName, f.Id, e.ID, entry.Keep_PINNED))
	}
	return chosen
}
