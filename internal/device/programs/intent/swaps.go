package intent

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/store/index"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A directory that is renamed into another's place replaces that one's files, though they go only when it is deleted. So such a deletion
// spares what the new directory cannot stand in for, whichever programs made and moved it. Deleting that again stands.
// So does a command that names only that file: its directory is still in use, as after a renumbering.

const (
	maxSwaps = 1024
	// swapTime is how long each step of a swap may follow the last.
	swapTime = int64(time.Hour)
)

type spot struct {
	directory tree.Key
	name      string
}

func spotOf(f *tree.Folder, place *wire.Place) spot {
	return spot{f.Key(place.Directory), string(place.Name)}
}

// key stands for the spot where only a number will do.
func (s spot) key() tree.Key {
	return s.directory.Folder.Key(xxh3.HashStringSeed(s.name, s.directory.ID))
}

// moved is a directory that a program here has renamed, and when by Tick.
type moved struct {
	tree.Key
	at int64
}

// lateMoves holds the latest. They are in the index too, since a restart may come between any two steps.
type lateMoves struct {
	*simplelru.LRU[tree.Key, moved]
	index  *index.Index
	prefix []byte // Then the folder's id and the key → the directory, and when.
}

// loadMoves drops those that are over.
func (j *Judge) loadMoves(kind uint64) lateMoves {
	m, now := lateMoves{index: j.cfg.Index, prefix: j.cfg.Tables.Swaps.Key(kind)}, j.tick()
	m.LRU, _ = simplelru.NewLRU(maxSwaps, func(k tree.Key, _ moved) { m.index.Delete(m.row(k)) }) // It only fails for a bad size.
	var over [][]byte
	for row, value := range m.index.From(m.prefix, m.prefix) {
		f, at := tree.FolderWithID(j.core, binary.BigEndian.Uint64(row[len(m.prefix):])), int64(tree.LastPart(value))
		if f == nil || now-at >= swapTime {
			over = append(over, slices.Clone(row))
		} else {
			m.Add(f.Key(tree.LastPart(row)), moved{f.Key(binary.BigEndian.Uint64(value)), min(at, now)})
		}
	}
	for _, row := range over {
		m.index.Delete(row)
	}
	return m
}

func (m lateMoves) row(k tree.Key) []byte {
	return slices.Concat(m.prefix, tree.EncodeCount(k.Folder.Id), tree.EncodeCount(k.ID))
}

func (m lateMoves) put(k tree.Key, what moved) {
	m.Add(k, what)
	m.index.Put(m.row(k), slices.Concat(tree.EncodeCount(what.ID), tree.EncodeCount(uint64(what.at))))
}

type swaps struct {
	vacated    lateMoves // By the spot that each left.
	successors lateMoves // By the directory that each replaced.
}

func (j *Judge) loadSwaps() { j.swaps = swaps{j.loadMoves(0), j.loadMoves(1)} }

// noteSwap runs before a program moves an entry.
func (j *Judge) noteSwap(e tree.File, to *wire.Place) {
	if !e.IsDir() {
		return
	}
	now := moved{e.Key, j.tick()}
	if old, found := j.vacated.Peek(spotOf(e.Folder, to).key()); found && old.Key == e.Key {
		j.successors.Remove(e.Key)
	} else if found && now.at-old.at < swapTime {
		j.successors.put(old.Key, now)
	}
	j.vacated.put(spotOf(e.Folder, e.Place).key(), now)
}

// successorOf returns the directory that was made here to replace one above a file, and what that has at the file's path. Either may be none.
func (j *Judge) successorOf(e tree.File) (directory, heir tree.File) {
	var names []string
	for j.successors.Len() > 0 && e.GetPlace() != nil {
		names, e = append(names, string(e.Place.Name)), tree.Parent(j.core, e)
		next, found := j.successors.Peek(e.Key)
		if !found || j.tick()-next.at >= swapTime {
			continue
		}
		if directory = j.core.Get(next.Key); !directory.Exists() || directory.Saved.GetMadeNs() <= e.Saved.GetMadeNs() {
			continue
		}
		heir = directory
		for _, name := range slices.Backward(names) {
			if heir = j.core.Child(heir.Key, name); heir.Entry == nil {
				break
			}
		}
		return directory, heir
	}
	return tree.File{}, tree.File{}
}

// isLeftOutOfSwap reports a file whose deletion must be undone: a colleague's that has come since its directory's successor was made, or one whose heir is held.
func (j *Judge) isLeftOutOfSwap(deleter *seen.Program, e tree.File) bool {
	directory, heir := j.successorOf(e)
	if directory.Entry == nil || e.Saved == nil || j.isEmpty(directory) {
		return false
	}
	v := entry.VersionOf(e.Saved)
	isMissed := v.Theirs != 0 && e.Saved.ArrivedNs > directory.Saved.MadeNs && entry.VersionOf(heir.GetSaved()).Content != v.Content && !deleter.WasGivenOnly(j.core.Path(e))
	if !isMissed && heir.GetDraft() != nil && heir.Saved == nil {
		w := j.draftOf(heir.Key)
		if isMissed = heir.Draft.Held != "" || w != nil && w.isUnfinished(); !isMissed {
			j.consumed.Add(heir.Draft.Id, e)
		}
	}
	spared := e.ID ^ uint64(v.Content)
	if !isMissed || j.seen.IsNoted(spared) {
		return false
	}
	j.seen.Note(spared, true)
	return true
}

// isEmpty is true of what replaces a spool, whose old files are taken to be worked on.
func (j *Judge) isEmpty(directory tree.File) bool {
	for range j.core.Children(directory.Key) {
		return false
	}
	return true
}
