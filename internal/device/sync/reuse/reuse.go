// Package reuse finds, among a device's other files and earlier saves, bytes that need not cross its link again.
//
// All of it is hints: the servers check what a splice makes, and the content store what a file lends.
// Methods need the core locked, but the functions that they return do not.
package reuse

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

const (
	maxKept = 4096
	// maxDeparted is in blocks: a quarter of a terabyte.
	maxDeparted = 1 << 16
	sweepPause  = time.Second
	// copyLag is how long after a colleague's deletion its copy may show in another folder.
	copyLag = 30 * time.Second
)

// Core is what a Stock asks of the file system, with the core locked.
type Core interface {
	tree.Host
	OpenStored(tree.Key, *entry.Stored) (*content.Version, error)
	// Holder returns a file that probably has a large block.
	Holder(*tree.Folder, wire.Hash) tree.File
	IsDownloading() bool
}

// Stock is the bytes that may be of use again.
type Stock struct {
	core       Core
	room       func() int64
	kept       []*kept
	isSweeping bool
	departed   *simplelru.LRU[wire.Hash, *tree.Folder] // The blocks of files that were deleted here.
	onDemand   *simplelru.LRU[wire.Hash, *tree.Folder] // Those of files on demand that were opened, which have no holder.
	opened     []opening
}

// kept is an open version, which keeps its room on the disk though its file has gone on.
type kept struct {
	tree.Key
	version   *content.Version
	content   *wire.Content
	lasts     func() bool
	origin    *origin // Nil unless saves may be spliced from it.
	isCurrent bool    // It goes as soon as its file has other bytes.
}

// New returns an empty one. room is what the disk can spare.
func New(core Core, room func() int64) *Stock {
	departed, _ := simplelru.NewLRU[wire.Hash, *tree.Folder](maxDeparted, nil) // It only fails for a bad size.
	onDemand, _ := simplelru.NewLRU[wire.Hash, *tree.Folder](maxDeparted, nil)
	return &Stock{core: core, room: room, departed: departed, onDemand: onDemand}
}

// Changed hears of every change to an entry.
func (s *Stock) Changed(change tree.Change) {
	e, old := change.After, change.Before.LastKept()
	if old.GetContent().GetSize() <= wire.MaxSmallBytes || e.Folder.Rebuilding || e.Ignored || content.Unhashed(old.Content) {
		return
	}
	if now := e.LastWhole(); now.GetBody() != old.Body || !entry.SameContent(now.Content, old.Content) {
		s.drop(func(k *kept) bool { return k.Key == e.Key && k.isCurrent })
	}
	switch isDeleted := change.Before.Place != nil && e.Place == nil; {
	case isDeleted && len(s.core.Folders()) > 1 && !e.Remote.GetDeleted():
		for _, hash := range wire.SplitHashes(old.Content.Hashes) {
			s.departed.Add(hash, e.Folder)
		}
	case isDeleted && len(s.core.Folders()) > 1 && e.Remote.Purge == nil:
		until := time.Now().Add(copyLag)
		s.keep(e.Key, old, func() bool { return time.Now().Before(until) || s.core.IsDownloading() })
	case !isDeleted && s.isLeaving(e.Key) && isRewritten(old.Content, e.Saved) && s.room() > int64(old.Content.Size):
		if k := s.keep(e.Key, old, func() bool { return s.isLeaving(e.Key) }); k != nil {
			k.origin = new(origin)
		}
	}
}

func (s *Stock) isLeaving(k tree.Key) bool {
	return s.core.IsQueued(k) || s.core.Get(k).GetUnsent() != nil
}

// isRewritten leaves out a few edits in place, which go as patches.
func isRewritten(old *wire.Content, saved *entry.Stored) bool {
	if min(old.Size, saved.GetContent().GetSize()) <= wire.MaxInlineBlockBytes || saved.Foreign || !content.Differ(old, saved.Content) {
		return false
	}
	changed := len(entry.ChangedBlocks(saved.Content, old))
	return saved.Body == saved.Version || saved.Version == 0 || old.Size != saved.Content.Size && changed > 1
}

func (s *Stock) keep(key tree.Key, stored *entry.Stored, lasts func() bool) *kept {
	if stored.Partial || len(s.kept) >= maxKept {
		return nil
	}
	version, err := s.core.OpenStored(key, stored)
	if err != nil {
		return nil
	}
	k := &kept{Key: key, version: version, content: stored.Content, lasts: lasts}
	if s.kept = append(s.kept, k); !s.isSweeping {
		s.isSweeping = true
		s.core.Spawn(s.sweep)
	}
	return k
}

func (s *Stock) sweep() {
	for goesOn := true; goesOn; {
		isOpen := clock.Sleep(s.core.Context(), sweepPause)
		s.core.Locked(func() {
			hasRoom := s.room() >= 0
			s.drop(func(k *kept) bool {
				return !isOpen || !hasRoom || !k.Folder.Member || k.Folder.Rebuilding || !k.lasts()
			})
			goesOn = len(s.kept) > 0
			s.isSweeping = goesOn
		})
	}
}

// Purge lets go of all that it has of a folder, if any of that must not stay.
func (s *Stock) Purge(folder uint64) { s.drop(func(k *kept) bool { return k.Folder.Id == folder }) }

func (s *Stock) drop(goes func(*kept) bool) {
	s.kept = slices.DeleteFunc(s.kept, func(k *kept) bool {
		if !goes(k) {
			return false
		}
		k.version.Close()
		return true
	})
}
