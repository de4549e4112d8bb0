package backup

import (
	"context"
	"encoding/binary"
	"slices"

	"vouch/internal/meta/folder"
	"vouch/internal/wire"
)

// purgedSince returns the folders with a purge that one of some earlier backups lacks. What cannot be read counts as lacking.
func (s store) purgedSince(earlier []*Manifest, newest *Manifest) (folders []uint64) {
	if s.group == wire.ControlGroup {
		return nil
	}
	lower, upper := folder.PurgeKeys()
	having := map[string]int{}
	for _, m := range earlier {
		for e := range (&reader{store: s}).scan(m.Groups[s.group], lower, upper) {
			having[string(e.Key)]++
		}
	}
	for e := range (&reader{store: s}).scan(newest.Groups[s.group], lower, upper) {
		if having[string(e.Key)] < len(earlier) {
			folders = append(folders, binary.BigEndian.Uint64(e.Key[1:]))
		}
	}
	return slices.Compact(folders)
}

// erase rewrites every pack that has a deleted block of a folder.
func (s store) erase(ctx context.Context, folder uint64) (total int64, _ error) {
	for after, last := uint32(0), s.LastPack(); ; {
		number, freed, err := s.Erase(ctx, folder, after, last)
		if after, total = number, total+freed; err != nil || number == 0 {
			return total, err
		}
	}
}
