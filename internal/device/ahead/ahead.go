// Package ahead looks at programs before a transaction asks about them, so that the core's lock is not held across those reads of /proc.
//
// A look lasts until its transaction ends. A question that it did not foresee is still answered, on the spot.
package ahead

import (
	"vouch/internal/device/finished"
	"vouch/internal/device/vfs"
)

// Looks is a vfs.Processes. It and its watches need the core locked.
type Looks struct {
	vfs.Processes
	// Late counts the questions that were not foreseen.
	Late int

	infos  map[vfs.Process]description
	sights []*sight
}

type description struct {
	info  vfs.ProcessInfo
	alive bool
}

// sight is what a watch has said. A nil field was not asked.
type sight struct {
	of       finished.Watch
	status   finished.Status
	occupied *bool
	written  *uint64
	errors   *descriptor
	feeders  *map[finished.ID]finished.Watch
}

type descriptor struct {
	inode uint64
	known bool
}

// Plan is what a transaction is going to ask.
type Plan struct {
	// Described are followed up to the first ancestor for which IsKnown.
	Described []vfs.Process
	IsKnown   func(vfs.Process) bool
	// Watches get their status, and with Rests also whether they are occupied.
	Watches []finished.Watch
	Rests   bool
	// Caller, unless zero, gets its status and any of the rest.
	Caller                   vfs.Process
	Feeders, Errors, Written bool
}

// Take carries out a plan within unlocked, unless that asks nothing.
func (l *Looks) Take(plan Plan, unlocked func(func())) {
	if len(plan.Described)+len(plan.Watches) == 0 && plan.Caller == 0 {
		return
	}
	var infos map[vfs.Process]description
	if len(plan.Described) > 0 {
		infos = l.describe(plan, unlocked)
	}
	for _, w := range plan.Watches {
		w.(*watch).references++
		defer w.Close()
	}
	var sights []*sight
	if len(plan.Watches) > 0 || plan.Caller != 0 {
		unlocked(func() { sights = l.see(plan) })
	}
	l.infos, l.sights = infos, sights
}

func (l *Looks) describe(plan Plan, unlocked func(func())) map[vfs.Process]description {
	infos := map[vfs.Process]description{}
	for next := plan.Described; len(next) > 0; {
		level := next
		unlocked(func() {
			for _, p := range level {
				info, alive := l.Processes.Describe(p)
				infos[p] = description{info, alive}
			}
		})
		next = nil
		for _, p := range level {
			parent := infos[p].info.Parent
			if _, isDone := infos[parent]; parent != 0 && !isDone && !plan.IsKnown(parent) {
				next = append(next, parent)
			}
		}
	}
	return infos
}

func (l *Looks) see(plan Plan) (sights []*sight) {
	add := func(w finished.Watch) *sight {
		s := find(sights, w)
		if s == nil {
			s = &sight{of: w, status: w.Status()}
			sights = append(sights, s)
		}
		return s
	}
	if plan.Caller != 0 {
		w := l.Processes.Watch(plan.Caller)
		defer w.Close()
		if plan.Feeders { // First, since the status says what the search has found.
			feeders := w.Feeders()
			add(w).feeders = &feeders
			for _, feeder := range feeders {
				add(feeder)
			}
		}
		s := add(w)
		if plan.Errors {
			inode, known := w.ErrorsGoTo()
			s.errors = &descriptor{inode, known}
		}
		if plan.Written {
			s.written = new(w.Written())
		}
	}
	for _, w := range plan.Watches {
		if s := add(w.(*watch).Watch); plan.Rests && s.status.State == finished.Running && !s.status.Busy {
			s.occupied = new(s.of.IsOccupied())
		}
	}
	return sights
}

func find(sights []*sight, w finished.Watch) *sight {
	for _, s := range sights {
		if s.of == w {
			return s
		}
	}
	return nil
}

// EndTransaction drops the looks.
func (l *Looks) EndTransaction() {
	for _, s := range l.sights {
		if s.feeders != nil {
			s.of.UndoFeeders()
			for _, feeder := range *s.feeders {
				feeder.Close()
			}
		}
	}
	l.infos, l.sights = nil, nil
}

// Describe implements vfs.Processes.
func (l *Looks) Describe(p vfs.Process) (vfs.ProcessInfo, bool) {
	if found, ok := l.infos[p]; ok {
		return found.info, found.alive
	}
	l.Late++
	return l.Processes.Describe(p)
}

// Watch implements vfs.Processes.
func (l *Looks) Watch(p vfs.Process) finished.Watch { return &watch{l.Processes.Watch(p), l, 1} }
