package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"vouch/internal/meta/folder"
	"vouch/internal/wire"
)

// erasedNote has the sum of a shard's purges, if every backup had just those when their bytes were last erased.
// Without it a drop erases for them all, since an earlier one may not have ended.
const erasedNote = "erased purges"

// purgesIn returns the folders that have had a purge, and a sum of those purges.
func (s store) purgesIn(m *Manifest) (folders []uint64, sum wire.Hash, _ error) {
	if s.group == wire.ControlGroup {
		return nil, sum, nil
	}
	r := &reader{store: s}
	lower, upper := folder.PurgeKeys()
	for e := range r.scan(m.Groups[s.group], lower, upper) {
		folders, sum = append(folders, binary.BigEndian.Uint64(e.Key[1:])), wire.Sum(slices.Concat(sum[:], e.Key, e.Value))
	}
	return slices.Compact(folders), sum, r.err
}

func (s store) allHavePurges(sum []byte, backups []*Manifest) bool {
	return !slices.ContainsFunc(backups, func(m *Manifest) bool {
		_, own, err := s.purgesIn(m)
		return err != nil || !bytes.Equal(own[:], sum)
	})
}

// doubtErased comes before any backup goes, since one with other purges may be all that shows that there is more to erase.
func (s store) doubtErased(backups []*Manifest, areAll bool) error {
	note, err := s.Note(erasedNote)
	if err != nil || len(note) == 0 || areAll && s.allHavePurges(note, backups) {
		return err
	}
	return s.SetNote(erasedNote, nil)
}

// erasePurged follows doubtErased and a sweep.
func (s store) erasePurged(ctx context.Context, kept []*Manifest) (total int64, _ error) {
	if note, err := s.Note(erasedNote); err != nil || len(note) > 0 {
		return 0, err
	}
	folders, sum, err := s.purgesIn(kept[len(kept)-1])
	for _, folder := range folders {
		freed, err := s.erase(ctx, folder)
		if total += freed; err != nil {
			return total, err
		}
	}
	if len(folders) > 0 && err == nil && s.allHavePurges(sum[:], kept) {
		err = s.SetNote(erasedNote, sum[:])
	}
	return total, err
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
