package intake

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"sync/atomic"
	"syscall"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/verdict"
	"vouch/internal/device/vfs"
	"vouch/internal/disk"
)

// What a kill has kept from the core, or the core has refused, is made again from the log. What can never be goes to quarantine.
// While the disk takes neither, no other file may be made: it could be a marker.

const retryDelay = time.Second

// mending is that work.
type mending struct {
	isNeeded, hasBroken atomic.Bool
	failure             atomic.Pointer[error]

	mu      clock.Mutex
	remains *remains          // Nil until the log has been read.
	refused map[vfs.Node]bool // If set, the core has all else.
	casts   *casts
}

// recall runs before the core opens, which would forget what a program has read if it found that gone.
func (in *Intake) recall() error {
	data, err := readLog(in.cfg.Disk)
	if m := &in.mending; err == nil && data != nil {
		m.remains = cmp.Or(remainsOf(data, in.cfg.Boot), &remains{})
		m.casts = in.recast(m.remains)
		m.isNeeded.Store(true)
	}
	return err
}

// redoes reports a file whose unfinished draft the core is to drop as it opens.
func (in *Intake) redoes(inode uint64, size int64) bool {
	if r := in.mending.remains; r != nil && r.doubt == "" {
		for _, t := range r.things {
			if t.Inode == inode {
				return t.size >= size
			}
		}
	}
	return false
}

// Serve comes before any call, and before sync starts. It gives the core what the last run had yet to.
func (in *Intake) Serve(core Core) {
	if in.core = core; in.mend() != nil {
		in.workers.Go(in.keepMending)
	}
}

// keepRefused runs with the gate held, once the core has caught up.
func (in *Intake) keepRefused(refused map[vfs.Node]bool, err error) {
	in.cfg.Logger.Warn("new files were refused after their programs had been answered", "files", len(refused), "error", err)
	for node := range refused {
		if f := in.files[node]; f != nil && f.isOpen {
			in.broken[vfs.Handle(node)] = err
		}
	}
	in.log.keep()
	clear(in.directories)
	clear(in.writers)
	m := &in.mending
	m.refused = refused // No mending runs, since no run begins while any is needed.
	m.failure.Store(&err)
	m.hasBroken.Store(len(in.broken) > 0)
	m.isNeeded.Store(true)
	in.workers.Go(in.keepMending)
}

func (in *Intake) keepMending() {
	for in.mend() != nil {
		select {
		case <-time.After(retryDelay):
		case <-in.closing:
			return
		}
	}
}

// mend fails for as long as only the log has some file. The gate is not held.
func (in *Intake) mend() (err error) {
	m := &in.mending
	if !m.isNeeded.Load() {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.isNeeded.Load() {
		return nil
	}
	if m.remains == nil {
		err = in.readRefused()
	}
	if err == nil {
		err = in.redo(m.remains)
	}
	if err == nil {
		if err = in.cfg.Disk.Remove(LogName); err == nil || disk.IsAbsence(err) {
			err = nil
			_ = in.cfg.Disk.SyncDir(".") // If it comes back, its files are found in the core or quarantined.
		}
	}
	if err != nil {
		m.failure.Store(&err)
		return err
	}
	m.remains, m.refused = nil, nil
	m.isNeeded.Store(false)
	return nil
}

func (in *Intake) readRefused() error {
	data, err := readLog(in.cfg.Disk)
	if err != nil {
		return err
	}
	m := &in.mending
	m.remains = cmp.Or(remainsOf(data, in.cfg.Boot), &remains{})
	maps.DeleteFunc(m.remains.things, func(node vfs.Node, _ *thing) bool { return !m.refused[node] })
	return nil
}

// AwaitMended returns once the core has every file that was answered for.
func (in *Intake) AwaitMended(ctx context.Context) error {
	for in.mend() != nil {
		if !clock.Sleep(ctx, retryDelay) {
			return ctx.Err()
		}
	}
	return nil
}

// Problems is for status.
func (in *Intake) Problems() []report.Problem {
	if failure := in.mending.failure.Load(); failure != nil && in.mending.isNeeded.Load() {
		return []report.Problem{{Message: fmt.Sprintf("some new files are not in their folder yet, and no others can be made: %v. Check the disk and its free space; Vouch keeps trying", *failure)}}
	}
	return nil
}

// casts has the programs of some remains shown as they were, until end.
type casts struct {
	byFrame map[int64]cast
	all     cast
}

func (in *Intake) recast(r *remains) *casts {
	cs, actors := &casts{byFrame: map[int64]cast{}}, map[[2]uint64]*actor{}
	for _, f := range r.frames {
		for i, p := range r.persons[f.end] {
			id := [2]uint64{uint64(p.ID), p.Info.Stamp}
			if actors[id] == nil {
				actors[id] = in.programs.recall(p)
				cs.all = append(cs.all, part{actors[id], p.Look})
			}
			if i == 0 || p.Feeds {
				cs.byFrame[f.end] = append(cs.byFrame[f.end], part{actors[id], p.Look})
			}
		}
	}
	in.programs.lag(cs.all, 1)
	return cs
}

func (in *Intake) endCasts(cs *casts) {
	in.programs.lag(cs.all, -1)
	for _, p := range cs.all {
		in.programs.release(p.actor)
	}
}

// redoing is one try.
type redoing struct {
	*Intake
	*remains
	isAlone bool             // Nothing else calls the core, so its clock can be set back.
	remade  map[*thing]*call // Their making, under new numbers.
	open    map[*thing]bool
}

func (in *Intake) redo(r *remains) (err error) {
	cs, try := in.mending.casts, redoing{in, r, in.mending.casts != nil, map[*thing]*call{}, map[*thing]bool{}}
	if in.mending.casts = nil; cs == nil {
		cs = in.recast(r)
	}
	defer in.endCasts(cs)
	if in.core.InDoubt() {
		r.doubt = "the device stopped before it was stored, and its index was lost"
	}
	latest := map[vfs.Process]cast{}
	for _, f := range r.frames {
		if f.Kind == sawPrograms {
			latest[f.Process] = cs.byFrame[f.end]
		} else if err = try.call(&call{frame: f, cast: latest[f.Process]}); err != nil {
			break
		}
	}
	for t, made := range try.remade {
		if err != nil && try.open[t] {
			try.takeBack(t)
			continue
		} else if t.Kind == madeFile {
			in.core.CutOff(made.Node)
		}
		in.core.Forget(made.Node, 1)
		in.core.Forget(made.directory, 1)
		delete(r.things, t.Node)
	}
	return err
}

// call fails only if another try may do better.
func (r redoing) call(c *call) error {
	t := r.things[c.Node]
	if r.isAlone {
		r.at.Store(c.At)
		defer r.at.Store(0)
	}
	var err error
	switch made := r.remade[t]; {
	case t != nil && c.makes():
		err = r.remake(t, c)
	case made != nil && c.Kind == released && t.followed == 0: // Nobody saw how its program went on.
		r.core.CutOff(made.Node)
		delete(r.open, t)
	case made != nil:
		if c.Node, c.directory, c.name = made.Node, made.directory, made.name; c.Kind == closed && c.cast != nil {
			c.closer = &vfs.Closer{Process: c.Process, Status: c.cast[0].Status}
		}
		if err = r.make(c); err != nil {
			r.takeBack(t)
		} else if c.Kind == released {
			delete(r.open, t)
		}
	case c.Kind == changed && c.end > r.reached && r.doubt == "" && r.isAlone:
		if attr, err := r.core.Resolve(string(c.text)); err == nil {
			if c.Node = attr.Node; attr.Inode == c.Inode {
				_ = r.make(c) // A change is never refused.
			}
			r.core.Forget(attr.Node, 1)
		}
	}
	if err == nil || mayPass(err) {
		return err
	}
	return r.setAside(t, cmp.Or(r.doubt, "it could not be made after its program had been answered: "+err.Error()))
}

var errDoubtful = errors.New("it cannot be made as it was")

func mayPass(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return errno == syscall.ENOSPC || errno == syscall.EIO || errno == syscall.EMFILE || errno == syscall.ENFILE || errno == syscall.ENOMEM
}

// remake leaves what the core has.
func (r redoing) remake(t *thing, c *call) error {
	if r.core.InDoubt() {
		return errDoubtful
	}
	if found, err := r.core.Resolve(string(t.text)); err == nil {
		if r.core.Forget(found.Node, 1); found.Inode != t.Inode || found.Size < t.size {
			return syscall.EEXIST
		}
		delete(r.things, t.Node)
		return nil
	} else if r.doubt != "" {
		return errDoubtful
	}
	parent, err := r.core.Resolve(path.Dir(string(t.text)))
	if err != nil {
		return err
	}
	if c.Node, c.directory, c.name, err = vfs.Node(r.numbers.Add(1)), parent.Node, path.Base(string(t.text)), syscall.ENOENT; parent.Inode == t.Parent {
		err = r.make(c)
	}
	if err != nil {
		r.core.Forget(parent.Node, 1)
		return err
	}
	r.remade[t], r.open[t] = c, t.Kind == madeFile
	r.invalidate(c.directory, c.name)
	return nil
}

func (r redoing) takeBack(t *thing) {
	made := *r.remade[t]
	made.Kind = wrote
	r.retract(&made)
	r.core.Forget(made.Node, 1)
	r.core.Forget(made.directory, 1)
	delete(r.remade, t)
}

func (r redoing) setAside(t *thing, reason string) (err error) {
	if t.Kind == madeFile {
		_, err = r.core.Quarantine().Keep(string(t.text), string(verdict.Lost)+": "+reason, func(file disk.File) (err error) {
			for _, w := range t.writes {
				if _, err = file.WriteAt(w.text, w.Offset); err != nil {
					break
				}
			}
			return err
		})
	}
	if err == nil {
		delete(r.things, t.Node)
	}
	return err
}
