package intake

import (
	"slices"
	"sync"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/vfs"
)

// programs shows the core a program, and those that feed it, as they were at its last call that the core has heard, for as long as more are to come.
type programs struct {
	vfs.Processes
	mu     sync.Mutex
	behind map[vfs.Process][]*actor
}

// person is what the log says of a process.
type person struct {
	ID      vfs.Process
	Info    vfs.ProcessInfo
	IsAlive bool
	Feeds   bool
	Look    look
}

// look is what may change between a program's calls.
type look struct {
	Status     finished.Status
	IsDirected bool
}

// actor is a process with a part in some calls.
type actor struct {
	id      vfs.Process
	watch   finished.Watch
	info    vfs.ProcessInfo
	isAlive bool

	// The lock of programs guards these.
	shown             look
	feeders           cast
	calls, references int
}

type part struct {
	*actor
	look
}

// cast is a call's program, and then its feeders.
type cast []part

// hire takes over a watch, until release.
func (ps *programs) hire(id vfs.Process, watch finished.Watch) *actor {
	a := &actor{id: id, watch: watch, references: 1}
	a.info, a.isAlive = ps.Processes.Describe(id)
	a.info.Rests = nil
	return a
}

// recall is hire for a process that may be long gone.
func (ps *programs) recall(p person) *actor {
	a := &actor{id: p.ID, watch: finished.Steady{State: finished.Unknown, Missed: true}, info: p.Info, isAlive: p.IsAlive, references: 1}
	if now, isAlive := ps.Processes.Describe(p.ID); isAlive && now.Stamp == p.Info.Stamp {
		a.watch, a.info = ps.Processes.Watch(p.ID), now
		a.info.Rests = nil
	}
	return a
}

func (ps *programs) release(actors ...*actor) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, a := range actors {
		a.count(-1)
	}
}

func (a *actor) count(references int) {
	if a.references += references; a.references == 0 {
		a.watch.Close()
	}
}

// lag counts a call that the core has yet to hear, or takes one back.
func (ps *programs) lag(c cast, calls int) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range c {
		if p.calls == 0 {
			p.shown, ps.behind[p.id] = p.look, append(ps.behind[p.id], p.actor)
		}
		if p.calls += calls; p.calls == 0 {
			if ps.behind[p.id] = slices.DeleteFunc(ps.behind[p.id], func(a *actor) bool { return a == p.actor }); len(ps.behind[p.id]) == 0 {
				delete(ps.behind, p.id)
			}
			p.feeders = nil
		}
		p.count(calls)
	}
}

// show runs as the core hears a call.
func (ps *programs) show(c cast) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for i, p := range c {
		if p.shown = p.look; i == 0 {
			p.feeders = c[1:]
		}
	}
}

// late returns nil for a process of which the core has heard everything. It needs the lock.
func (ps *programs) late(id vfs.Process) *actor {
	if all := ps.behind[id]; all != nil {
		return all[0]
	}
	return nil
}

func (ps *programs) Describe(id vfs.Process) (vfs.ProcessInfo, bool) {
	ps.mu.Lock()
	a := ps.late(id)
	if ps.mu.Unlock(); a != nil {
		return a.info, a.isAlive
	}
	return ps.Processes.Describe(id)
}

func (ps *programs) Watch(id vfs.Process) finished.Watch {
	ps.mu.Lock()
	if a := ps.late(id); a != nil {
		defer ps.mu.Unlock()
		return ps.share(a)
	}
	ps.mu.Unlock()
	return &watch{Watch: ps.Processes.Watch(id), programs: ps, id: id}
}

// share needs the lock.
func (ps *programs) share(a *actor) finished.Watch {
	a.count(1)
	return &watch{a.watch, ps, a.id, a}
}

// watch is the core's.
type watch struct {
	finished.Watch
	programs *programs
	id       vfs.Process
	shared   *actor // Whose Watch it is, if not its own.
}

func (w *watch) shown() (_ look, isLate bool) {
	w.programs.mu.Lock()
	defer w.programs.mu.Unlock()
	if a := w.programs.late(w.id); a != nil {
		return a.shown, true
	}
	return look{}, false
}

func (w *watch) Routine() (finished.Status, bool) {
	if shown, isLate := w.shown(); isLate {
		return shown.Status, true
	}
	return w.Watch.Routine()
}

func (w *watch) Status() finished.Status {
	if shown, isLate := w.shown(); isLate {
		return shown.Status
	}
	return w.Watch.Status()
}

func (w *watch) IsDirected() bool {
	if shown, isLate := w.shown(); isLate {
		return shown.IsDirected
	}
	return w.Watch.IsDirected()
}

func (w *watch) Feeders() (feeders map[finished.ID]finished.Watch) {
	ps := w.programs
	ps.mu.Lock()
	if a := ps.late(w.id); a != nil {
		defer ps.mu.Unlock()
		feeders = make(map[finished.ID]finished.Watch, len(a.feeders))
		for _, p := range a.feeders {
			feeders[finished.ID(p.id)] = ps.share(p.actor)
		}
		return feeders
	}
	ps.mu.Unlock()
	feeders = w.Watch.Feeders()
	for id, own := range feeders {
		feeders[id] = &watch{Watch: own, programs: ps, id: vfs.Process(id)}
	}
	return feeders
}

func (w *watch) Close() {
	if w.shared != nil {
		w.programs.release(w.shared)
	} else {
		w.Watch.Close()
	}
}
