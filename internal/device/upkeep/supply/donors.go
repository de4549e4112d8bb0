package supply

import (
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A donor is a file here that has blocks which a download wants. So a copy, a rotation or a conflict copy is not fetched.

const maxDonors = 64

func (s *Supply) openWhole(e tree.File) *content.Version {
	if e.Entry == nil {
		return nil
	}
	return s.core.OpenWhole(e.Key)
}

// FindDonors opens those of an entry's download.
func (s *Supply) FindDonors(e tree.File, from *Sources) {
	from.equals = &s.equals
	add := func(holder tree.File) {
		if donor := s.openWhole(holder); donor != nil {
			from.Donors = append(from.Donors, donor)
		}
	}
	if add(s.originalHolding(e, from.Want)); from.Want.GetSize() <= wire.MaxSmallBytes && e.ConflictOf == 0 {
		return
	}
	from.Donors = append(from.Donors, s.Space.Stock.Donors(from.Want)...)
	for _, donor := range s.replaced {
		from.Donors = append(from.Donors, donor.Retain())
	}
	seen := []uint64{e.ID}
	for _, block := range entry.ChangedBlocks(from.Have, from.Want) {
		if id := s.holderID(e.Folder, from.Want.BlockHash(int(block))); len(seen) <= maxDonors && !slices.Contains(seen, id) {
			seen = append(seen, id)
			add(s.core.Get(e.Folder.Key(id)))
		}
	}
}

// originalHolding returns the file whose conflict copy e is, if that still has the save which e wants.
func (s *Supply) originalHolding(e tree.File, want *wire.Content) tree.File {
	if e.ConflictOf != 0 {
		if original := s.core.Get(e.Folder.Key(e.ConflictOf)); original.Exists() && original.LastWhole() != nil && entry.SameContent(original.LastWhole().Content, want) {
			return original
		}
	}
	return tree.File{}
}

// Reserve reports whether donors have all of what an entry wants, and then keeps them for it. What has come inline needs no original.
func (s *Supply) Reserve(e tree.File, want *wire.Content, isInline bool) bool {
	original := s.originalHolding(e, want)
	isHere := s.hasElsewhere(e.Folder, want) || !isInline && original.Entry != nil
	if isHere {
		s.Keep(original) // It may be saved again before the copy is made.
	}
	return isHere
}

// hasElsewhere reports whether some file here holds, or has just held, all of some large content, as after a colleague's rename over another.
func (s *Supply) hasElsewhere(f *tree.Folder, want *wire.Content) bool {
	if want.GetSize() <= wire.MaxSmallBytes {
		return false
	}
	holder := s.Holder(f, want.BlockHash(0))
	return holder.Entry != nil && entry.SameContent(holder.LastWhole().GetContent(), want) ||
		slices.ContainsFunc(s.replaced, func(donor *content.Version) bool { return entry.SameContent(donor.Manifest().Content, want) }) ||
		s.Space.Stock.Reserve(f, want)
}

// Keep makes a donor of what a file holds now, until Release.
func (s *Supply) Keep(e tree.File) {
	if donor := s.openWhole(e); donor != nil {
		if s.replaced = append(s.replaced, donor); len(s.replaced) > maxDonors {
			s.replaced[0].Close()
			s.replaced = s.replaced[1:]
		}
		s.core.WantUpkeep()
	}
}

// Kept counts those.
func (s *Supply) Kept() int { return len(s.replaced) }

// Release runs once nothing is being downloaded.
func (s *Supply) Release() {
	for _, donor := range s.replaced {
		donor.Close()
	}
	s.replaced = nil
}
