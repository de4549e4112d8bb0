package backup

import (
	"context"
	"encoding/binary"

	"vouch/internal/meta/folder"
	"vouch/internal/wire"
)

// erasePurged erases what each purge has left spare, until no backup is from before it.
// Only the end of that is noted, so an interruption can repeat the work but not skip it.
func (s store) erasePurged(ctx context.Context, kept []*Manifest) (total int64, _ error) {
	if s.group == wire.ControlGroup {
		return 0, nil
	}
	lower, upper := folder.PurgeKeys()
	having := map[string]int{}
	for _, m := range kept {
		for e := range (&reader{store: s}).scan(m.Groups[s.group], lower, upper) {
			having[string(e.Key)]++
		}
	}
	erased := map[uint64]bool{}
	for purge, backups := range having {
		note, id := "erased "+purge, binary.BigEndian.Uint64([]byte(purge)[1:])
		done, err := s.Note(note)
		if err == nil && done == nil && !erased[id] {
			var freed int64
			freed, err = s.erase(ctx, id)
			total, erased[id] = total+freed, true
		}
		if err == nil && backups == len(kept) {
			err = s.SetNote(note, []byte{1})
		}
		if err != nil {
			return total, err
		}
	}
	return total, nil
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
