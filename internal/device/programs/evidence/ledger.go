// Package evidence stores what a device knows against the saves that are yet to be made: the traces of unfinished files, the programs that
// have taken them in, and the jobs that have left them. Package held has the rules. Neither a count nor a restart drops any of it.
//
// Each is a row of JSON in the index, so it is committed with the call that it comes of. Methods need the core locked.
package evidence

import (
	"context"
	"encoding/json"
	"iter"
	"maps"
	"slices"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/store/index"
	"vouch/internal/device/tree"
	"vouch/internal/disk"
)

// The first part of a row's key.
const (
	traceRows   = 2 // serial → held.Trace
	intakeRows  = 3 // process → held.Intake
	holdRows    = 4 // inode → held.Hold
	productRows = 5 // path → product
)

// Host is what a Ledger needs of the core, as in package tree.
type Host interface {
	Locked(func())
	Spawn(func())
	Context() context.Context
}

// Config is what a Ledger is made of.
type Config struct {
	Host  Host
	Index *index.Index
	Table tree.Table
	Disk  disk.FS // The state directory.
	Look  func(finished.ID) held.Look
}

// Ledger is one device's.
type Ledger struct {
	cfg      Config
	traces   []*held.Trace // Oldest first.
	serial   uint64
	intakes  map[finished.ID]*held.Intake
	pruneAt  int
	holds    map[uint64]*held.Hold
	spare    spare
	products map[seen.Sum]bool // Those that a rebuild may meet.
}

// New returns a Ledger that is empty until Load.
func New(cfg Config) *Ledger {
	return &Ledger{cfg: cfg, intakes: map[finished.ID]*held.Intake{}, holds: map[uint64]*held.Hold{}}
}

// Load brings back what the last run knew.
func (l *Ledger) Load(indexIsInDoubt bool) {
	for serial, t := range rows[held.Trace](l, traceRows) {
		t.Serial, l.serial, l.traces = serial, serial, append(l.traces, t)
	}
	if l.importFormat6(); indexIsInDoubt {
		l.importSpare()
	}
	l.loadProducts(indexIsInDoubt)
	for id, in := range rows[held.Intake](l, intakeRows) {
		now := l.cfg.Look(finished.ID(id))
		in.Time, in.CPU, l.intakes[finished.ID(id)] = now.Time, now.CPU, in // Nobody saw whether it idled.
	}
	maps.Insert(l.holds, rows[held.Hold](l, holdRows))
	if !l.IsEmpty() {
		l.renewSpare()
	}
}

func rows[T any](l *Ledger, kind uint64) iter.Seq2[uint64, *T] {
	return func(yield func(uint64, *T) bool) {
		for key, value := range l.cfg.Index.From(l.cfg.Table.Key(kind), l.cfg.Table.Key(kind)) {
			row := new(T)
			_ = json.Unmarshal(value, row) // It passed the index's checksum.
			if !yield(tree.LastPart(key), row) {
				return
			}
		}
	}
}

func (l *Ledger) put(kind, id uint64, row any) {
	value, _ := json.Marshal(row) // It has no way to fail.
	tree.SetRow(l.cfg.Index, l.cfg.Table.Key(kind, id), value)
}

// Traces returns them all. Whoever changes one calls Update.
func (l *Ledger) Traces() []*held.Trace { return l.traces }

// IsEmpty reports a device on which no unfinished file has been read.
func (l *Ledger) IsEmpty() bool { return len(l.traces) == 0 }

// Add stores a trace, in the stead of any that its file has left with the same bytes.
func (l *Ledger) Add(t *held.Trace) {
	l.Clear(func(old *held.Trace) bool {
		isSame := old.File == t.File && old.Name == t.Name && old.Writer == t.Writer && old.Equals(t.Print) && (old.IsHarmless || !t.IsHarmless) &&
			old.IsUnjudged == t.IsUnjudged && (!t.IsUnjudged || old.Draft == t.Draft)
		if isSame {
			t.IsStashed, t.IsCrowded, t.Through = t.IsStashed || old.IsStashed, t.IsCrowded || old.IsCrowded, max(t.Through, old.Through)
			for _, reader := range old.Readers {
				t.NoteReader(reader)
			}
		}
		return isSame
	})
	l.serial++
	t.Serial, l.traces = l.serial, append(l.traces, t)
	l.Update(t)
	l.foldStates(t)
}

// foldStates has a draft's smallest trace stand for those that there is no room for. One that is too short to tell by stands only for its like.
func (l *Ledger) foldStates(latest *held.Trace) {
	var states []*held.Trace
	for _, t := range l.traces {
		if t.Draft == latest.Draft && t.Draft != 0 && t.Size > 0 && (t.Size < held.ByChance) == (latest.Size < held.ByChance) {
			states = append(states, t)
		}
	}
	if len(states) <= held.MaxStates {
		return
	}
	kept, folded := states[0], states[1]
	if folded.Size < kept.Size {
		kept, folded = folded, kept
	}
	kept.Through = max(kept.Through, folded.Through, folded.Size)
	l.Update(kept)
	l.Clear(func(t *held.Trace) bool { return t == folded })
}

// Update does nothing for a trace that is not stored.
func (l *Ledger) Update(t *held.Trace) {
	if t.Serial != 0 {
		if l.put(traceRows, t.Serial, t); !t.IsUnjudged {
			l.renewSpare()
		}
	}
}

// Clear drops the traces whose bytes are known to be good.
func (l *Ledger) Clear(isGood func(*held.Trace) bool) {
	l.traces = slices.DeleteFunc(l.traces, func(t *held.Trace) bool {
		if isGood(t) {
			l.cfg.Index.Delete(l.cfg.Table.Key(traceRows, t.Serial))
			if t.Serial = 0; !t.IsUnjudged {
				l.renewSpare()
			}
		}
		return t.Serial == 0
	})
}

// Intake returns a program's, or nil.
func (l *Ledger) Intake(id finished.ID) *held.Intake { return l.intakes[id] }

// NoteIntake is as held.Intake.With.
func (l *Ledger) NoteIntake(id finished.ID, inode, unjudged uint64) {
	l.setIntake(id, l.intakes[id].With(inode, unjudged, l.cfg.Look(id)))
}

// NoteProductIntake is as held.Intake.WithProduct.
func (l *Ledger) NoteProductIntake(id finished.ID) {
	l.setIntake(id, l.intakes[id].WithProduct(l.cfg.Look(id)))
}

func (l *Ledger) setIntake(id finished.ID, next *held.Intake) {
	if len(l.intakes) >= l.pruneAt {
		for id, in := range l.intakes {
			if in.At(l.cfg.Look(id)) == held.Over {
				l.EndIntake(id)
			}
		}
		l.pruneAt = 256 + 2*len(l.intakes)
	}
	if l.intakes[id] = next; next.IsHeld || next.HasProduct {
		l.put(intakeRows, uint64(id), next)
	}
}

// NoteVerdict takes that on a draft which programs had read before.
func (l *Ledger) NoteVerdict(draft uint64, isUnfinished bool) {
	for id, in := range l.intakes {
		i := slices.Index(in.Unjudged, draft)
		if i < 0 {
			continue
		}
		if in.Unjudged = slices.Delete(in.Unjudged, i, i+1); isUnfinished {
			in.IsHeld = true
			l.put(intakeRows, uint64(id), in)
		} else if !in.IsHeld && len(in.Unjudged) == 0 {
			l.EndIntake(id)
		}
	}
}

// EndIntake runs when a program has ended, or turned to other work.
func (l *Ledger) EndIntake(id finished.ID) {
	delete(l.intakes, id)
	tree.SetRow(l.cfg.Index, l.cfg.Table.Key(intakeRows, uint64(id)), nil)
}

// Holds returns them by inode.
func (l *Ledger) Holds() map[uint64]*held.Hold { return l.holds }

// NoteHold runs as a file is held.
func (l *Ledger) NoteHold(inode uint64, h held.Hold) {
	if old := l.holds[inode]; old != nil {
		old.Writer, old.File = h.Writer, h.File
	} else {
		l.holds[inode] = &h
	}
	l.put(holdRows, inode, h)
}

// EndHold runs as an inode's draft ends. The marks that it has caused await its file's next save.
func (l *Ledger) EndHold(inode uint64) {
	if h := l.holds[inode]; h != nil {
		if tree.SetRow(l.cfg.Index, l.cfg.Table.Key(holdRows, inode), nil); !h.HasMarkers() {
			delete(l.holds, inode)
		}
	}
}

// NoteSave takes those marks back.
func (l *Ledger) NoteSave(inode, file uint64) {
	for number, h := range l.holds {
		if number == inode || h.File == file {
			l.EndHold(number)
			delete(l.holds, number)
			h.Release()
		}
	}
}
