package backup

import (
	"context"
	"encoding/binary"
	"slices"

	"vouch/internal/meta/folder"
	"vouch/internal/wire"
)

// purgedIn returns the folders that have had a purge. Every drop erases for them all, since an earlier one may not have ended.
func (s store) purgedIn(m *Manifest) (folders []uint64, _ error) {
	if s.group == wire.ControlGroup {
		return nil, nil
	}
	r := &reader{store: s}
	lower, upper := folder.PurgeKeys()
	for e := range r.scan(m.Groups[s.group], lower, upper) {
		folders = append(folders, binary.BigEndian.Uint64(e.Key[1:]))
	}
	return slices.Compact(folders), r.err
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
