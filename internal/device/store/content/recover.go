package content

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	lru "github.com/hashicorp/golang-lru/v2"

	"vouch/internal/device/store/record"
	"vouch/internal/device/store/sectors"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// recovery rebuilds what was in flight from the journal.
type recovery struct {
	*Store
	directories *withDirectories
	versions    map[uint64]*Version
	reported    []Recovered
}

// Open finishes any interrupted Apply and reports what was in flight, oldest
// first. Its cost does not depend on what is stored.
func Open(cfg Config) (*Store, []Recovered, error) {
	sums, err := lru.New[wire.Hash, record.Sums](cachedBlocks)
	if err != nil {
		return nil, nil, err
	}
	directories := &withDirectories{FS: cfg.Disk}
	cfg.Disk = directories
	s := &Store{
		cfg: cfg, files: cfg.Disk, sums: sums, hashers: make(chan struct{}, parallelism), spool: spool{home: cfg.Memory},
		bodies: map[ID]*body{}, untidy: map[*Version]struct{}{}, swept: map[*body]struct{}{}, torn: map[*Version]struct{}{},
	}
	if cfg.Descriptors > 0 {
		s.files = disk.Rationed(cfg.Disk, cfg.Descriptors)
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	r := &recovery{Store: s, directories: directories, versions: map[uint64]*Version{}}
	if err := r.run(); err != nil {
		s.cancel()
		return nil, nil, fmt.Errorf("recover drafts: %w", err)
	}
	return s, r.reported, nil
}

func (r *recovery) run() error {
	replayed, lastOrder, err := r.readJournal()
	if err != nil {
		return err
	}
	settleEarlier(replayed)
	var states []*record.Draft
	for _, draft := range replayed {
		if finished, err := r.wasFinished(draft); err != nil {
			return err
		} else if finished {
			continue // Its body is the caller's.
		}
		if err := r.restore(draft); err != nil {
			return err
		}
		states = append(states, draft.Draft)
	}
	if err := r.claimFiles(); err != nil {
		return err
	}
	r.journal = record.Resume(r.cfg.Disk, journalName, states, lastOrder)
	if !r.cfg.BodiesMissing {
		_ = r.Redo() // They stay readable if this fails, and it is tried again.
	}
	for _, found := range r.reported {
		if found.Draft != nil && !found.Broken && found.Draft.v.state.Syncing && !found.Draft.v.state.Clean {
			_ = found.Draft.Sync() // So that no write can spoil what may have been answered as synced.
		}
	}
	r.storeSpooled()
	return nil
}

func (r *recovery) restore(replayed *record.Replayed) error {
	state, wasSealed := replayed.Draft, replayed.Sealed != nil
	base, baseLost := r.baseOf(state)
	v := r.layeredVersion(state, base).Retain()
	r.versions[state.Id] = v
	v.hasSide = [2]bool{state.Overlay, true}
	d := &Draft{v: v, scattered: true}

	whole, err := v.verify()
	if err != nil {
		return err
	}
	// A small file is edited in a copy, which its first entry fills.
	unfilled := !state.Overlay && state.Base.GetSize() > 0 && state.Seq == 0
	whole = whole && !replayed.Rotten && !baseLost && !unfilled
	if !whole {
		state.Unseal()
	}
	broken := !whole && (state.Synced == nil || replayed.Rotten || baseLost)
	if !whole && !broken {
		state.Rewind()
	}
	v.distrustCache()
	if state.Sealed != nil {
		r.freeze(v)
	}
	unwanted := state.Sealed == nil && (state.Download || broken && !v.leftAnything())
	found := Recovered{ID: v.ID(), Name: v.name, Download: state.Download, Order: state.Order, Body: v.body.id}
	for _, label := range state.Former {
		found.Former = append(found.Former, nameOf(label))
	}
	if unwanted && state.Download && !state.Retired && r.cfg.Unfinished != nil {
		r.cfg.Unfinished(v.name, v.sides[0].name)
	}
	switch {
	case state.Retired || unwanted:
		// A version that was retired may be linked, and its body is the caller's to remove.
		if state.Sealed == nil && !state.Overlay && (unwanted || !wasSealed) {
			r.Remove(v.ID())
		}
		state.Retired = true
		v.Retire()
		v.Close()
		return nil
	case state.Sealed != nil:
		found.Version = v
	default:
		found.Draft, found.Broken, found.rotten = d, broken, replayed.Rotten
		found.Synced, found.Marked = state.Synced != nil || state.Syncing, state.Marked && state.Clean && !broken
	}
	r.reported = append(r.reported, found)
	return nil
}

// baseOf finds what an overlay reads through. It is lost if it is a save that did not reach the disk.
func (r *recovery) baseOf(state *record.Draft) (base *Version, lost bool) {
	if !state.Overlay || state.Settled {
		return nil, false
	}
	// Only an overlay that can still be applied in place knows what the body holds.
	claim := func(base *Version) {
		if b := base.body; base.flat && b.current == nil && !state.Forked && !state.Retired {
			b.current = base.content
		}
	}
	if base = r.versions[state.BaseDraft]; base != nil && base.content != nil {
		claim(base)
		return base, false
	} else if base != nil && !base.state.Download && !base.state.Retired {
		return nil, true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	manifest := manifestOf(state.Base)
	base = r.flatVersion(nameOf(state.Label), manifest)
	claim(base)
	if manifest.Partial {
		base.body.partial.Store(true)
	}
	return base, false
}

// verify reports whether every page written since the last sync is as recorded.
func (v *Version) verify() (bool, error) {
	if v.state.Clean || v.state.Retired && v.state.Settled {
		return true, nil
	}
	err := sectors.Try(v.store.cfg.Disk, func() error {
		return v.eachUnsynced(false, func(*lazyFile, []byte, int64) error { return nil })
	})
	if errors.Is(err, ErrDamaged) || errors.Is(err, sectors.ErrBad) {
		return false, nil
	}
	if err == nil && !v.state.Overlay {
		err = v.restoreBody()
	}
	return err == nil, err
}

// restoreBody brings back an empty body whose name was never synced.
func (v *Version) restoreBody() error {
	if v.state.Retired {
		return nil
	}
	_, _, err := v.body.openToMend()
	if v.body.hollow = false; errors.Is(err, syscall.ENOSPC) {
		return nil // It reads as empty all the same, and a full disk must not stop the start.
	}
	return err
}

// distrustCache allows for a sync that failed before the crash.
func (v *Version) distrustCache() {
	if v.state.Clean {
		return
	}
	v.suspect, v.written[0] = true, !v.state.Overlay
	for run := range v.state.Current.Runs(0, v.state.Current.Size) {
		if run.Source >= record.SideA {
			v.written[run.Source-record.SideA] = true
		}
	}
}

func (v *Version) leftAnything() bool {
	for _, side := range v.sides {
		if _, err := v.store.cfg.Disk.Lstat(side.name); !errors.Is(err, fs.ErrNotExist) {
			return true
		}
	}
	return v.state.Synced != nil
}

func (s *Store) freeze(v *Version) {
	s.mu.Lock()
	defer s.mu.Unlock()
	v.setManifest(manifestOf(v.state.Sealed))
	v.durable.Store(v.state.Clean)
	if !v.state.Settled {
		if v.state.Applied { // Whether or not the disk lets it be applied again, the body has moved on.
			s.body(v.manifest.Body).current, s.torn[v] = v.content, struct{}{}
		}
		return
	}
	if v.body.id != v.manifest.Body {
		v.leave()
		v.join(s.body(v.manifest.Body))
	}
	if v.flat, v.body.current = true, v.content; v.state.Forked || v.state.Retired {
		v.body.current = nil // The version applied after it may have been forgotten first.
	}
	v.body.partial.Store(v.manifest.Partial)
	s.untidy[v] = struct{}{} // Its sides may be left.
}

// claimFiles accounts for every file in the drafts directory.
func (r *recovery) claimFiles() error {
	entries, err := r.cfg.Disk.ReadDir(draftsDir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		prefix, suffix, _ := strings.Cut(entry.Name(), ".")
		id, ok := parseID(prefix)
		hash, _ := hex.DecodeString(suffix)
		name := draftPath(id, suffix)
		// What cannot be removed now is found again at the next start.
		switch {
		case !ok:
		case len(hash) == wire.HashSize:
			r.noteKept(r.body(id), wire.Hash(hash))
		case suffix == keepingSuffix, suffix == downloadSuffix && r.versions[uint64(id)] == nil:
			_ = r.removeFile(name)
		case r.versions[uint64(id)] == nil:
			r.unexplained = append(r.unexplained, name)
		}
	}
	r.keepUnexplained()
	return nil
}

// keepUnexplained quarantines the sides that have no record. Those that the disk refuses stay on the list.
func (s *Store) keepUnexplained() {
	s.unexplained = slices.DeleteFunc(s.unexplained, func(name string) bool {
		info, err := s.cfg.Disk.Lstat(name)
		if err == nil && info.Size() == 0 {
			err = s.removeFile(name)
		} else if err == nil {
			_, err = s.cfg.Quarantine.Move("", "the changed pages of an unfinished edit, whose record did not survive", name)
		}
		return err == nil || errors.Is(err, fs.ErrNotExist)
	})
}

// wasFinished reports whether rot took the entries that sealed a draft: only a finished body is ever linked.
func (s *Store) wasFinished(draft *record.Replayed) (bool, error) {
	if draft.Sealed != nil || draft.Overlay {
		return false, nil
	}
	info, err := sectors.Lstat(s.cfg.Disk, Path(ID(draft.Id)))
	if info == nil {
		return false, err
	}
	return disk.StatOf(info).Links > 1, nil
}
