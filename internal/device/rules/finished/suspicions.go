package finished

import "time"

// Suspicion is what the next run of the client needs in order to go on following a save. It is stored by its fields' names.
type Suspicion struct {
	Size, SizeBefore int64
	MayMoveOn        bool `json:",omitempty"`
	WasLate          bool `json:",omitempty"`
	Programs         []Suspect
}

// Suspect is a program whose end could tell against it.
type Suspect struct {
	ID        ID
	Stamp     uint64 // Tells it from another with its id. The caller sets it.
	Catches   Signals
	CarriedOn bool
}

// Row is a stored Suspicion.
type Row interface {
	NoteLate()
	// MarkIfMoved reaches a save that has become another file's, or part of a later one.
	MarkIfMoved(reason string)
	Delete()
	// IsOver reports that no file has the save's bytes any longer.
	IsOver() bool
}

// Store runs as an inode's draft becomes a save. That ends the following of the earlier ones whose rows have gone. store is nil if the bytes are as they were.
func (a *Aftermath) Store(inode uint64, store func(Suspicion) Row) {
	a.drop(func(f *followed) bool {
		return f.inode == inode && (f.row == nil && store == nil || f.row != nil && f.row.IsOver())
	})
	for _, f := range a.saves {
		if f.inode != inode || f.row != nil {
			continue
		}
		s := Suspicion{Size: f.save.Size, SizeBefore: f.save.SizeBefore, MayMoveOn: f.mayMoveOn}
		for _, p := range f.programs {
			if f.mayYetFail(p, f.save) {
				s.Programs = append(s.Programs, Suspect{ID: p.id, Catches: p.catches | p.atClose.Catches, CarriedOn: p.carriedOn})
			}
		}
		if s.Programs == nil { // It awaits only its script, which no later run is in time for.
			s.Programs = []Suspect{{ID: Presumed}}
		}
		f.row = store(s)
	}
}

// Unseen is the reason to mark a save whose program has ended while no client ran. One that ended with its machine was only stopped.
func (s Suspicion) Unseen(withTheMachine bool) string {
	if s.WasLate || withTheMachine && s.Size >= s.SizeBefore {
		return ""
	}
	return endMissed
}

// Resume is Follow for programs that have outlived the last run. Each is judged as a writer.
func (a *Aftermath) Resume(inode uint64, s Suspicion, watch func(ID) Watch, now time.Time, mark func(reason string), row Row) (begins bool) {
	f := &followed{save: Save{Size: s.Size, SizeBefore: s.SizeBefore}, since: now, mark: mark, row: row, wasLate: s.WasLate, mayMoveOn: s.MayMoveOn}
	f.Use = Use{history: history{written: true, midLine: true, released: true}, watch: watch, watches: map[ID]Watch{}, unseen: Steady{}, inode: inode}
	for _, p := range s.Programs {
		f.programs = append(f.programs, &program{id: p.ID, firstWrite: 1, lastWrite: 1, closed: 2, catches: p.Catches, carriedOn: p.CarriedOn})
		f.keep(p.ID, watch(p.ID))
	}
	return a.add(f)
}
