package supply

import (
	"encoding/binary"
	"strings"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/sync/losthistory"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

func (s *Supply) rowOf(f *tree.Folder, hash wire.Hash) []byte {
	return s.holders.In(f, binary.BigEndian.Uint64(hash[:]))
}

func (s *Supply) holderID(f *tree.Folder, hash wire.Hash) uint64 {
	return tree.DecodeCount(s.Index.Get(s.rowOf(f, hash)))
}

// Holder returns a file that probably has a large block, or none.
func (s *Supply) Holder(f *tree.Folder, hash wire.Hash) tree.File {
	return s.core.Get(f.Key(s.holderID(f, hash)))
}

// HasHolder reports whether there probably is one.
func (s *Supply) HasHolder(f *tree.Folder, hash wire.Hash) bool { return s.holderID(f, hash) != 0 }

// Changed keeps track of that.
func (s *Supply) Changed(change tree.Change) {
	e := change.After
	s.reviewLarge(e)
	before, after := change.Before.LastWhole().GetContent(), e.LastWhole().GetContent()
	if entry.SameContent(before, after) {
		return
	} else if s.equals.noteSmall(e, after); max(before.GetSize(), after.GetSize()) <= wire.MaxSmallBytes {
		return
	}
	for _, block := range entry.ChangedBlocks(after, before) {
		if hash := before.BlockHash(int(block)); s.holderID(e.Folder, hash) == e.ID {
			s.Index.Delete(s.rowOf(e.Folder, hash))
		}
	}
	for _, block := range entry.ChangedBlocks(before, after) {
		if after.BlockLength(int(block)) > wire.MaxSmallBytes {
			s.Index.Put(s.rowOf(e.Folder, after.BlockHash(int(block))), tree.EncodeCount(e.ID))
		}
	}
}

func sharesBlock(e tree.File, hash wire.Hash) bool {
	return e.GetAgreed() != nil && entry.IndexOfBlock(e.LastWhole().GetContent(), hash) >= 0
}

// Lender is a Supply as the servers and neighbours see it. The core is not locked.
type Lender struct{ s *Supply }

// Lender returns that.
func (s *Supply) Lender() Lender { return Lender{s} }

// HoldsBlock reports whether LocalBlock would find a large block with no search.
func (l Lender) HoldsBlock(folder uint64, hash wire.Hash) (held bool) {
	s := l.s
	if held = s.Store.HasArrived(wire.BlockKey{Folder: folder, Hash: hash}); !held {
		s.core.Locked(func() {
			f := tree.FolderWithID(s.core, folder)
			held = f != nil && !s.core.IsClosed() && !f.Rebuilding && sharesBlock(s.Holder(f, hash), hash)
		})
	}
	return held
}

// LocalBlock returns a verified block if this device holds it.
func (l Lender) LocalBlock(folder uint64, hash wire.Hash) ([]byte, bool) {
	s := l.s
	if data, held := s.Store.Arrived(wire.BlockKey{Folder: folder, Hash: hash}); held {
		return data, true
	}
	var f *tree.Folder
	var version *content.Version
	consider := func(e tree.File) {
		if version == nil && sharesBlock(e, hash) {
			version = s.openWhole(e)
		}
	}
	s.core.Locked(func() {
		if f = tree.FolderWithID(s.core, folder); f != nil {
			consider(s.Holder(f, hash))
		}
	})
	if f != nil && version == nil {
		s.core.Each(f, consider) // Only large blocks are listed, and this is rare.
	}
	if version == nil {
		return s.rescuedBlock(folder, hash)
	}
	defer version.Close()
	return s.readBlock(version, hash)
}

// rescuedBlock looks in what was set aside because the servers had lost it. Its author may have kept only the blocks that it changed.
func (s *Supply) rescuedBlock(folder uint64, hash wire.Hash) ([]byte, bool) {
	if last := s.lastLent.Load(); last != nil && last.Folder == folder {
		if data := s.Store.Aside(*last, hash); data != nil {
			return data, true
		}
	}
	items, _ := s.Store.Quarantined() // What cannot be listed cannot be lent.
	for _, item := range items {
		if item.Folder != folder || !strings.HasPrefix(item.Reason, losthistory.RescuedReason) {
			continue
		} else if data := s.Store.Aside(item, hash); data != nil {
			s.lastLent.Store(&item)
			return data, true
		}
	}
	return nil, false
}
