package pack

import (
	"context"
	"fmt"
)

// Erase takes the next pack after a number, up to lastPack, that has dead bytes. It rewrites that, however few they
// are, if they may be a deleted block of the folder. It returns the pack's number, or zero if none is left.
func (s *Store) Erase(ctx context.Context, folder uint64, after, lastPack uint32) (number uint32, freed int64, err error) {
	s.mu.Lock()
	for n, p := range s.packs {
		if n > after && n <= lastPack && p.dead() > 0 && (number == 0 || n < number) {
			number = n
		}
	}
	s.mu.Unlock()
	info := s.info(number)
	if info.id.number == 0 {
		return number, 0, nil
	}
	if has, err := s.hasDeleted(info, folder); err != nil || !has {
		return number, 0, err
	}
	if err = s.rewrite(ctx, info.id); err == nil && s.needs(number) {
		err = fmt.Errorf("%s has purged bytes, but stays, since the disk cannot read the rest of it", info.id.path())
	}
	return number, info.dead(), err
}

func (s *Store) hasDeleted(info packInfo, folder uint64) (bool, error) {
	keys, intact, err := s.contents(info.id.number)
	if err != nil || !intact || len(keys) == 0 {
		return true, err
	}
	for _, key := range keys {
		if key.Folder != folder {
			continue
		}
		if e, err := s.index.entry(key); err != nil || !e.exists() {
			return true, err
		}
	}
	return false, nil
}
