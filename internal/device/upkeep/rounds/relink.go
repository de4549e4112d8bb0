package rounds

import (
	"errors"
	"syscall"

	"vouch/internal/device/store/flagfile"
	"vouch/internal/device/store/index"
	"vouch/internal/device/store/verdict"
	"vouch/internal/device/upkeep/mirror"
)

// relinker holds the bodies that an emptied store is to get back from files/. Until that
// is done, as on a full disk, files/ stands still and no save is given up.
type relinker struct {
	lostBodies mirror.Survivors // Changed under both Rounds.running and the core's lock.
	lacking    lacking
}

// RecoverStore runs at the start.
func (r *Rounds) RecoverStore() error {
	if r.loadLacking(); r.cfg.Anchor.Found != "" {
		return nil
	}
	found, lost, err := r.cfg.Mirror.FindSurvivors()
	if err != nil {
		return err
	}
	for _, k := range lost {
		r.lacking.Set(true) // Linking the store back makes that durable.
		r.core.NoteLacking(k)
	}
	for _, path := range found.Paths() {
		r.core.NoteIncident(path, verdict.Missing)
	}
	if err = r.linkBack(found); errors.Is(err, syscall.ENOSPC) {
		r.lostBodies, err = found, nil
	} else if err == nil {
		_ = r.cfg.Store.Redo() // As Open would have.
	}
	return err
}

func (r *Rounds) linkBack(found mirror.Survivors) error {
	err := r.cfg.Mirror.LinkBack(found)
	if err == nil {
		r.AdvanceAnchor(true)
	}
	return err
}

// finishRelinking begins each round.
func (r *Rounds) finishRelinking() error {
	if len(r.lostBodies) == 0 {
		return nil
	}
	err := r.linkBack(r.lostBodies)
	r.core.Locked(func() {
		if r.failure = err; err == nil {
			r.lostBodies = nil
			r.core.WantUploads()
		}
	})
	return err
}

// AdvanceAnchor may make none while bodies are still to be linked back.
func (r *Rounds) AdvanceAnchor(mayCreate bool) {
	r.cfg.Anchor.Advance(mayCreate, r.durablyReached)
}

func (r *Rounds) durablyReached() (index.Testimony, uint64) {
	return r.cfg.Index.Testimony(), r.cfg.Store.Reached()
}

// What a lost store lacks is noted only in memory, and a repair that is cut short leaves a body
// with part of its bytes. So a marker stays until all is fetched, and a start that finds it scrubs.
const lackingName = "store.lacking"

type lacking struct {
	flagfile.Marker
	checking bool // Wait waits for that scrub.
	failed   bool // It could not look at everything, so the next start does.
}

func (r *Rounds) loadLacking() {
	m, _ := flagfile.Load(r.cfg.Disk, lackingName)
	r.lacking = lacking{Marker: m, checking: m.Holds()}
}

// IsRelinking reports whether an emptied store has yet to get its bodies back.
func (r *Rounds) IsRelinking() bool { return len(r.lostBodies) > 0 }

// MayLack reports whether FindLacking has yet to run, or to end.
func (r *Rounds) MayLack() bool { return r.lacking.checking }

// FindLacking scrubs. The core is not locked.
func (r *Rounds) FindLacking() {
	err := r.core.Until(r.core.Context(), func() bool { return !r.core.InDoubt() })
	if err == nil {
		err = r.core.Scrub()
	}
	r.core.Locked(func() {
		r.lacking.checking, r.lacking.failed = false, err != nil
		r.core.Announce()
	})
	r.cfg.Wanted.Raise()
}

// endLacking follows a round that tidied.
func (r *Rounds) endLacking() {
	var whole bool
	r.core.Locked(func() {
		l := r.lacking
		whole = l.Holds() && !l.checking && !l.failed && !r.core.InDoubt() && r.cfg.Mirror.IsRight() && !r.core.HasDamage()
	})
	if whole && r.cfg.Store.SyncAll() == nil {
		r.core.Locked(func() { r.lacking.Set(false) })
	}
}
