package entry

import (
	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/seen"
	"vouch/internal/wire"
)

// SumOf identifies content to package seen.
func SumOf(content *wire.Content) seen.Sum {
	return seen.Sum(xxh3.HashSeed(content.GetHashes(), content.GetSize()) | 1)
}

// VersionOf says whose content a save, which may be nil, holds or is built on.
func VersionOf(saved *Stored) seen.Version {
	v := seen.Version{Content: SumOf(saved.GetContent()), Theirs: seen.Sum(saved.GetBuiltOn())}
	if saved.GetForeign() && v.Theirs == 0 {
		v.Theirs = v.Content
	}
	return v
}

// InheritOrigin says what a save here is built on: the colleague's content that it was moved
// with, or else the one that it replaces. A stale save replaces nothing.
func InheritOrigin(saved, replaced *Stored, stale bool) {
	theirs := VersionOf(saved).Theirs
	if theirs == 0 && !stale && replaced != nil {
		theirs, saved.ArrivedNs = VersionOf(replaced).Theirs, replaced.ArrivedNs
	}
	saved.Foreign, saved.BuiltOn = false, uint64(theirs)
}
