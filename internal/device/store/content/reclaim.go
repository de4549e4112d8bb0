package content

import (
	"errors"
	"io/fs"

	"vouch/internal/device/store/record"
	"vouch/internal/wire"
)

// Vouch says that a body was finished, though rot has left it in the journal as a draft or
// a download that ended without a seal. Otherwise it would be removed with that.
func (s *Store) Vouch(id ID) {
	s.mu.Lock()
	var ended *Version
	if b := s.bodies[id]; b != nil {
		for v := range b.versions {
			if v.ID() == id && v.retired && v.content == nil {
				ended = v
			}
		}
	}
	if ended != nil {
		ended.body.doomed.Store(false)
		ended.journaled = false
		delete(s.untidy, ended)
		ended.dropIfDone()
	}
	s.mu.Unlock()
	if ended != nil {
		s.journal.Forget(uint64(id))
		_ = s.journal.Rewrite() // The next Sync tries again.
	}
}

// Reclaim brings back a whole version that the journal lost, if its body holds
// the content that the caller remembers. It is durable on return. ErrDamaged means
// that the body does not; any other error, that it is not known yet.
func (s *Store) Reclaim(name Name, id ID, want *wire.Content) (*Version, error) {
	manifest, err := s.Identify(Path(id))
	if errors.Is(err, fs.ErrNotExist) || err == nil && !manifest.Content.EqualVT(want) {
		return nil, ErrDamaged
	} else if err != nil {
		return nil, err
	}
	manifest.Body = id
	file := s.lazy(Path(id))
	defer file.close()
	if err := errors.Join(file.sync(), s.cfg.Disk.SyncDir(bodiesDir)); err != nil {
		return nil, err
	}
	layout := &record.Layout{Size: int64(want.Size)}
	state := &record.Draft{
		Id: uint64(id), Label: name.label(), Current: layout, Synced: layout, Clean: true,
		Sealed: manifest.frozen(), Applied: true, Settled: true,
	}
	s.Vouch(id)
	s.journal.Adopt(state)
	v := s.layeredVersion(state, nil).Retain()
	v.body.doomed.Store(false)
	s.freeze(v)
	return v, nil
}
