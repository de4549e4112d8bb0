package reuse

import (
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Reserve reports whether another folder has, or has just had, some content that has come to this one.
// If so it is kept until downloads end, since a move deletes the original next.
func (s *Stock) Reserve(f *tree.Folder, want *wire.Content) bool {
	if s.withContent(want) != nil {
		return true
	}
	holder := s.holderElsewhere(f, want.BlockHash(0))
	return entry.SameContent(holder.LastWhole().GetContent(), want) && s.keep(holder.Key, holder.LastWhole(), s.core.IsDownloading) != nil
}

// Donors opens what Reserve has kept.
func (s *Stock) Donors(want *wire.Content) []*content.Version {
	if k := s.withContent(want); k != nil {
		return []*content.Version{k.version.Retain()}
	}
	return nil
}

func (s *Stock) withContent(want *wire.Content) *kept {
	if i := slices.IndexFunc(s.kept, func(k *kept) bool { return k.origin == nil && entry.SameContent(k.content, want) }); i >= 0 {
		return s.kept[i]
	}
	return nil
}

func (s *Stock) holderElsewhere(f *tree.Folder, hash wire.Hash) tree.File {
	for _, other := range s.core.Folders() {
		if other == f || !other.Member || other.Rebuilding {
			continue
		}
		if holder := s.core.Holder(other, hash); holder.GetAgreed() != nil && entry.IndexOfBlock(holder.LastWhole().GetContent(), hash) >= 0 {
			return holder
		}
	}
	return tree.File{}
}
