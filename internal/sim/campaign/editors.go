package campaign

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"time"

	"vouch/internal/sim/faultdisk"
)

const (
	editorTurns    = 70
	documentSuffix = ".txt"
	// longPause is longer than a client waits for the next step of a save.
	longPause = 2500 * time.Millisecond
)

// editors is a round in which a few programs stay open and edit the same documents, one step at a time.
type editors struct {
	*round
	judge     *editChecker
	documents []string
	bodySize  int
	programs  []*program
	saves     map[string]*editRun  // By document. Two programs that write one file at once ruin it on any disk.
	theirs    map[string]published // What the colleague has open.
	state     *faultdisk.Snapshot  // The last backup of all of it.
	online    bool
}

type program struct {
	process
	knows map[string]*knowledge
	busy  bool
}

// turn is something that may happen next, and how likely it is.
type turn struct {
	weight int
	take   func(*editors) error
}

var (
	ownTurns = []turn{
		{8, (*editors).read}, {2, (*editors).lookWithoutReading}, {9, (*editors).beginSave}, {14, (*editors).continueSave},
		{1, (*editors).restartProgram}, {7, (*editors).catchUp}, {1, (*editors).toggleConnection}, {3, (*editors).pause},
	}
	colleagueTurns = []turn{{6, (*editors).colleagueActs}}
	crashTurns     = []turn{{3, (*editors).crash}}
	shortageTurns  = []turn{{2, (*editors).toggleShortage}}
)

func editing(turns ...[]turn) func(*round) error {
	var choices []func(*editors) error
	for _, t := range slices.Concat(turns...) {
		choices = append(choices, slices.Repeat([]func(*editors) error{t.take}, t.weight)...)
	}
	return func(r *round) error {
		s, err := newEditors(r)
		defer s.endPrograms()
		// Later backups hold unsent saves, which the checker of another round would not know.
		defer func(kept int) { r.backups = r.backups[:kept] }(len(r.backups))
		for i := 0; i < editorTurns && err == nil && len(r.violations) == 0; i++ {
			err = choices[r.random.IntN(len(choices))](s)
		}
		for len(s.saves) > 0 && err == nil {
			err = s.continueSave()
		}
		if err != nil {
			return err
		}
		return s.catchUp()
	}
}

func newEditors(r *round) (*editors, error) {
	s := &editors{
		round: r, judge: newEditChecker(r.breach), saves: map[string]*editRun{}, theirs: map[string]published{},
		bodySize: []int{100, 100, 100, 9000, 9000, 9000, 9000, 300_000}[r.random.IntN(8)],
	}
	r.published = s.judge.published
	r.faults++ // All the racing of a round counts as one.
	for range 1 + r.random.IntN(2) {
		name := r.freshName() + documentSuffix
		s.documents = append(s.documents, name)
		s.colleagueSaves(name, published{})
	}
	for range 1 + r.random.IntN(3) {
		s.programs = append(s.programs, s.newProgram())
	}
	return s, errors.Join(s.catchUp(), s.backUp())
}

func (s *editors) newProgram() *program {
	p := &program{process: s.processes.start(0), knows: map[string]*knowledge{}}
	for _, name := range s.documents {
		p.knows[name] = &knowledge{}
	}
	return p
}

func (s *editors) endPrograms() {
	for _, save := range s.saves {
		_ = save.closeFile(true)
	}
	s.processes.exit(s.processes.lasting()...)
	s.processes.hidden.Store(false)
}

func (s *editors) anyDocument() string { return s.documents[s.random.IntN(len(s.documents))] }

// anyIdle returns a program and a document that are in no save, or nil.
func (s *editors) anyIdle() (*program, string) {
	p, name := s.programs[s.random.IntN(len(s.programs))], s.anyDocument()
	if p.busy || s.saves[name] != nil {
		return nil, ""
	}
	return p, name
}

func (s *editors) body() []byte { return s.bytes(s.near(s.bodySize)) }

func (s *editors) read() error {
	p, name := s.anyIdle()
	if p == nil {
		return nil
	}
	data, err := s.readAs(p.process, name)
	if s.tell("%d reads %s: edits %v, %v", p.process, name, marksIn(data).sorted(), err); err == nil {
		s.judge.read(name, p.knows[name], data)
	} else if !errors.Is(err, fs.ErrNotExist) {
		p.knows[name].forget() // The open may have counted.
	}
	return nil
}

// lookWithoutReading does what must not pass for a program's reading a document again.
func (s *editors) lookWithoutReading() error {
	p, name := s.anyIdle()
	switch {
	case p == nil:
	case s.sometimes() || !p.knows[name].hasRead:
		child := s.processes.start(p.process)
		defer s.processes.exit(child)
		_, err := s.readAs(child, name)
		if s.tell("%d, a child of %d, reads %s: %v", child, p.process, name, err); err == nil {
			s.judge.looked(name)
		}
	default:
		f, err := s.client.open(p.process, name, []int{os.O_RDONLY, os.O_RDWR}[s.random.IntN(2)])
		if s.tell("%d opens %s and reads nothing: %v", p.process, name, err); err == nil {
			defer f.release()
			s.judge.opened(name, p.knows[name])
			return f.flush(false)
		}
	}
	return nil
}

func (s *editors) restartProgram() error {
	if i := s.random.IntN(len(s.programs)); !s.programs[i].busy {
		s.replaceProgram(i)
	}
	return nil
}

func (s *editors) replaceProgram(i int) {
	s.tell("%d exits", s.programs[i].process)
	s.processes.exit(s.programs[i].process)
	s.programs[i] = s.newProgram()
}

func (s *editors) beginSave() error {
	p, name := s.anyIdle()
	if p == nil {
		return nil
	}
	how := editorSaves[s.random.IntN(len(editorSaves))]
	save := &editRun{editors: s, program: p, deletes: how.name == justDeleting, writer: p.process, mover: p.process, synced: s.sometimes()}
	for range max(0, s.random.IntN(6)-3) {
		save.writer = s.processes.start(save.writer)
		save.children, save.mover = append(save.children, save.writer), save.writer
	}
	save.edit = s.judge.begin(name, p.knows[name], save.children != nil, how.name == appending)
	if save.by.hasRead && s.random.IntN(4) == 0 { // As in `tool > temporary; mv temporary name`.
		save.mover = s.processes.start(p.process)
		save.children = append(save.children, save.mover)
	}
	save.data = rewrite(save.base, save.mark, s.body())
	save.result = save.data
	save.steps = how.steps(save)
	s.tell("%d begins edit %d of %s: %s, written by %d and moved by %d, fsync %t, on edits %v",
		p.process, save.mark, name, how.name, save.writer, save.mover, save.synced, marksIn(save.base).sorted())
	s.saves[name], p.busy = save, true
	for quick := s.random.IntN(3) > 0; quick && s.saves[name] != nil; {
		save.takeStep()
	}
	return nil
}

func (s *editors) continueSave() error {
	if save := s.saves[s.anyDocument()]; save != nil {
		s.tell("edit %d goes on, with %d steps left", save.mark, len(save.steps))
		save.takeStep()
	}
	return nil
}

func (s *editRun) takeStep() {
	err := s.steps[0](s)
	if s.steps = s.steps[1:]; err == nil && len(s.steps) > 0 {
		return
	}
	if err != nil && s.unopposed && !errors.Is(err, fs.ErrNotExist) {
		s.breach(Unrepaired, "edit %d of %s failed on a working disk: %v", s.mark, s.name, err)
	}
	s.end(err)
}

func (s *editRun) end(err error) {
	_ = s.closeFile(true) // A program that has met an error dies.
	if s.tell("edit %d ends: %v", s.mark, err); err != nil || s.deletes {
		s.judge.deleted(s.edit)
	} else {
		s.judge.saved(s.edit, s.result, s.synced)
		s.check.saves[digestOf(s.data)]++
	}
	s.processes.exit(s.children...)
	s.program.busy = false
	delete(s.saves, s.name)
}

func (s *editors) catchUp() error {
	s.tell("catch up")
	s.online = true
	if err := s.round.catchUp(); err != nil {
		return err
	}
	s.judge.caughtUp(s.servers.files())
	return nil
}

func (s *editors) toggleConnection() error {
	s.online = !s.online
	s.tell("online: %t", s.online)
	s.client.connect(s.online)
	return nil
}

func (s *editors) pause() error {
	length := []time.Duration{time.Millisecond, time.Millisecond, dawdle, dawdle, dawdle, longPause}[s.random.IntN(6)]
	s.tell("%v pass", length)
	time.Sleep(length)
	return nil
}
