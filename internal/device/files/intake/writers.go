package intake

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"slices"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/vfs"
)

const (
	// firstCreates of a program are the core's alone, which learns from them who feeds it.
	firstCreates = 8
	maxAncestors = 32
)

// writer is a program whose files are in the log.
type writer struct {
	cast      cast // At its last call.
	ancestors []person
	logged    cast // Nil unless its last file is in the log.
}

func (w *writer) id() vfs.Process { return w.cast[0].id }

// lookAt runs as a process makes a file. It returns nil unless that is in a routine, and a restart could judge its files.
func (in *Intake) lookAt(p vfs.Process) *writer {
	watch := in.cfg.Processes.Watch(p)
	defer watch.Close()
	status, isRoutine := watch.Routine()
	if !isRoutine {
		return nil
	}
	w := in.writers[p]
	if w == nil {
		w = in.newWriter(p)
	}
	now := cast{{w.cast[0].actor, look{Status: status}}}
	for id, own := range watch.Feeders() {
		if i := slices.IndexFunc(w.cast, func(old part) bool { return old.id == vfs.Process(id) }); i >= 0 {
			own.Close()
			now = append(now, w.cast[i])
		} else {
			now = append(now, part{actor: in.hire(vfs.Process(id), own)})
		}
	}
	slices.SortFunc(now[1:], func(a, b part) int { return cmp.Compare(a.id, b.id) })
	isUnclear := func(p part) bool { return finished.ID(p.id) == finished.Presumed || !in.core.IsClear(p.id) }
	if (in.writers[p] == nil || len(now) > len(w.cast)) && slices.ContainsFunc(now, isUnclear) {
		in.creates.Remove(p)
		return nil
	}
	w.cast = now.afresh()
	in.writers[p] = w
	return w
}

func (in *Intake) hire(p vfs.Process, watch finished.Watch) *actor {
	in.hired = append(in.hired, in.programs.hire(p, watch))
	return in.hired[len(in.hired)-1]
}

// newWriter notes the ancestors, since what they have read counts for the program, and a restart forgets those that it finds gone.
func (in *Intake) newWriter(p vfs.Process) *writer {
	w := &writer{cast: cast{{actor: in.hire(p, in.cfg.Processes.Watch(p))}}}
	for above := w.cast[0].info.Parent; above != 0 && len(w.ancestors) < maxAncestors; {
		info, isAlive := in.cfg.Processes.Describe(above)
		w.ancestors, above = append(w.ancestors, person{ID: above, Info: info, IsAlive: isAlive}), info.Parent
	}
	return w
}

// afresh looks at the feeders.
func (c cast) afresh() cast {
	for i := 1; i < len(c); i++ {
		c[i].Status = c[i].watch.Status()
	}
	c[0].IsDirected = len(c) > 1 && c[0].watch.IsDirected()
	return c
}

// noteClose takes the look that came with a close. A program with calls to come is busy.
func (w *writer) noteClose(status finished.Status) {
	w.cast = slices.Clone(w.cast)
	status.Busy = true
	w.cast[0].Status = status
	w.cast.afresh()
}

// logPrograms comes before each of a writer's frames. What changes all the time only bears on files that a restart holds anyway.
func (in *Intake) logPrograms(w *writer) {
	lasting := func(p part) part {
		p.Status.CPU, p.Status.Busy, p.Status.Catches = 0, false, 0
		return p
	}
	if slices.EqualFunc(w.cast, w.logged, func(a, b part) bool { return lasting(a) == lasting(b) }) {
		return
	}
	var persons []person
	for i, p := range w.cast {
		persons = append(persons, person{p.id, p.info, p.isAlive, i > 0, p.look})
	}
	var text bytes.Buffer
	_ = gob.NewEncoder(&text).Encode(append(persons, w.ancestors...)) // It has no way to fail.
	in.log.add(&frame{header: header{Kind: sawPrograms, Process: w.id()}, text: text.Bytes()})
	w.logged = w.cast
}

func (in *Intake) isInRoutine(p vfs.Process) bool {
	watch := in.cfg.Processes.Watch(p)
	defer watch.Close()
	_, is := watch.Routine()
	return is
}

// isInRoutine is asked again at each file's first write, as the core does.
func (w *writer) isInRoutine() bool {
	_, is := w.cast[0].watch.Routine()
	return is
}
