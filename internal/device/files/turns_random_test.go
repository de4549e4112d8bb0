package files_test

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/rules/finished"
)

// workshop is programs whose saves of several files overlap, a call at a time. Those of one device take turns on a file.
type workshop struct {
	t       *testing.T
	random  *rand.Rand
	members []*member
	benches []*workbench
	saves   map[string]*timedSave
	clock   int
}

// workbench is one file on one device.
type workbench struct {
	m      *member
	name   string
	editor *roomWriter
	next   func() (struct{}, bool) // Of the save that is under way.
	stop   func()
}

type timedSave struct {
	began, ended int
	synced       bool
	mayBeHeld    bool
}

func oneOfThese[T any](random *rand.Rand, all ...T) T { return all[random.IntN(len(all))] }

func (w *workshop) log(b *workbench, what ...any) {
	w.t.Log(append([]any{time.Now().Format("04:05.000"), b.m.name, b.name}, what...)...)
}

// save yields between its calls, and gives up at the first that fails.
func (w *workshop) save(b *workbench, yield func() bool) {
	program, way := b.editor, w.random.IntN(4)
	isNew := program == nil || w.random.IntN(2) == 0
	if isNew {
		program, way = &roomWriter{process: newEditor()}, w.random.IntN(7)
		fates.Store(program.process, finished.Status{Busy: w.random.IntN(4) == 0})
	}
	m, name := b.m.as(program.process), b.name+".bin"
	var f *openFile
	if isNew {
		var err error
		if f, err = m.tryOpen(name, map[bool]int{true: os.O_RDWR}[way >= 4]); err != nil {
			f, way = nil, way%2
		} else if program.holds, err = f.readAll(); err != nil {
			f.close()
			return
		} else if way < 4 {
			f.close()
			f = nil
		}
		if w.log(b, program.process, "reads", program.holds); !yield() {
			return
		}
	} else {
		b.editor = nil
	}
	if w.clock++; f == nil && w.random.IntN(20) == 0 {
		w.log(b, program.process, "deletes", m.tryRemoveAll(name))
		return
	}
	if f == nil && w.random.IntN(20) == 0 {
		w.log(b, program.process, "renames", m.tryMove(name, b.name+".moved", files.Replace))
		return
	}
	id := fmt.Sprintf("%s%03d", m.name, w.clock)
	text := id + strings.Repeat(".", w.random.IntN(4))
	s := &timedSave{began: w.clock, synced: w.random.IntN(2) == 0}
	w.saves[text] = s
	w.log(b, program.process, "saves", text, []string{"over it", "by rename", "by exchange", "by moving away", "in place"}[min(way, 4)], s.synced)
	write := func(name string) bool {
		var err error
		if f == nil {
			f, err = m.tryOpen(name, overwrite)
		} else if len(text) < len(program.holds) {
			_, err = m.SetAttr(context.Background(), f.process, f.node, files.Change{Size: new(int64(len(text))), Handle: f.handle})
		}
		if err != nil || m.Write(context.Background(), f.process, f.handle, []byte(text), 0) != nil || !yield() {
			return false
		} else if s.synced {
			f.sync()
		}
		f.close()
		return true
	}
	var saved bool
	switch temporary, backup := b.name+".tmp"+id, b.name+".bak"+id; way {
	case 1:
		saved = write(temporary) && yield() && m.tryMove(temporary, name, files.Replace)
	case 2:
		saved = write(temporary) && yield() && m.tryMove(temporary, name, files.Exchange) && yield() && m.tryRemoveAll(temporary) == nil
	case 3:
		saved = m.tryMove(name, backup, files.Replace) && yield() && write(name) && yield() && m.tryRemoveAll(backup) == nil
	default:
		saved = write(name)
	}
	if w.log(b, "ends", text, saved); saved {
		s.ended, program.holds = w.clock, text
		if !isNew || b.editor == nil && way < 4 {
			b.editor = program
		}
	}
}

func (w *workshop) advance(b *workbench) {
	if b.next == nil {
		b.next, b.stop = iter.Pull(func(yield func(struct{}) bool) { w.save(b, func() bool { return yield(struct{}{}) }) })
	}
	if _, more := b.next(); !more {
		b.next = nil
	}
}

func (w *workshop) restart(m *member) {
	for _, b := range w.benches {
		if b.m == m && b.next != nil {
			b.stop()
			b.next = nil
		}
	}
	for text, s := range w.saves {
		s.mayBeHeld = s.mayBeHeld || strings.HasPrefix(text, m.name) && !s.synced
	}
	m.kill()
	m.start()
	m.connect()
	for _, held := range m.Status().Problems {
		if strings.HasPrefix(held.Message, "held") {
			_ = m.Discard(held.Path)
		}
	}
}

func (w *workshop) rearrange(b *workbench) {
	switch w.random.IntN(4) {
	case 0:
		w.log(b, "mv d e", b.m.tryMove("d", "e", files.NoReplace))
	case 1:
		w.log(b, "mv e d", b.m.tryMove("e", "d", files.NoReplace))
	case 2:
		w.log(b, "mkdir d", b.m.tryMkdir("d"))
	default:
		w.log(b, "rmdir d", b.m.in("d", func(top files.Node, name string) error { return b.m.Rmdir(newProcess(), top, name) }))
	}
}

func (w *workshop) step() {
	switch b, roll := oneOfThese(w.random, w.benches...), w.random.IntN(100); {
	case roll < 4:
		w.rearrange(b)
	case roll < 65:
		w.advance(b)
	case roll < 88:
		time.Sleep(oneOfThese[time.Duration](w.random, 1, 1, 5, 5, 30, 100, 300, 1000) * time.Millisecond)
	case roll < 90 && b.next == nil:
		w.log(b, "touched", b.m.setAttr(b.name+".bin", files.Change{Mtime: new(time.Now())}))
	case roll == 90:
		w.log(b, "restarts")
		w.restart(b.m)
	case roll < 93:
		w.log(b, "disconnects")
		b.m.disconnect()
	case !b.m.online.Load():
		w.log(b, "connects")
		b.m.connect()
	}
}

func playWorkshop(t *testing.T, s *servers, random *rand.Rand) map[string]*timedSave {
	w := &workshop{t: t, random: random, members: []*member{s.join("a"), s.join("b")}, saves: map[string]*timedSave{}}
	for _, m := range w.members {
		m.write("doc-"+m.name+".bin", "of "+m.name)
		w.benches = append(w.benches, &workbench{m: m, name: "doc-a"}, &workbench{m: m, name: "doc-b"}, &workbench{m: m, name: "d/doc-c"})
	}
	w.members[0].mkdir("d")
	settle(w.members...)
	for _, m := range w.members {
		m.disconnect()
		delay := oneOfThese[time.Duration](random, 0, 0, 2, 40, 300) * time.Millisecond
		m.delay = func() { time.Sleep(delay) }
		m.connect()
	}
	for range 10 + random.IntN(200) {
		w.step()
	}
	for _, b := range w.benches {
		for b.m.connect(); b.next != nil; {
			w.advance(b)
		}
	}
	time.Sleep(time.Minute)
	requireSame(w.members...)
	return w.saves
}

func TestRandomOverlappingSavesAreCommittedInTheirOrder(t *testing.T) {
	eachOfSeeds(t, 40, func(t *testing.T, s *servers, random *rand.Rand) {
		saves, latest := playWorkshop(t, s, random), map[string]int{}
		for _, revision := range s.revisions() {
			text := s.text(revision.Content)
			if save := saves[text]; save != nil {
				require.False(t, save.ended != 0 && !save.mayBeHeld && save.ended < latest[revision.Device], "%s follows save %d: %q", text, latest[revision.Device], s.story())
				latest[revision.Device] = max(latest[revision.Device], save.began)
				delete(saves, text) // A touch or a move repeats it.
			}
		}
	})
}
