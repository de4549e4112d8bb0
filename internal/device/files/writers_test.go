package files_test

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/timings"
	"vouch/internal/sim/faultdisk"
)

// fates has the status of each process that can be watched.
var fates sync.Map

type fate struct {
	finished.Steady
	process files.Process
}

func (f fate) Status() finished.Status {
	status, _ := fates.Load(f.process)
	return status.(finished.Status)
}

// producers has the process that writes each one's input.
var producers sync.Map

func (f fate) Feeders() map[finished.ID]finished.Watch {
	if p, isFed := producers.Load(f.process); isFed {
		return map[finished.ID]finished.Watch{finished.ID(p.(files.Process)): fate{process: p.(files.Process)}}
	}
	return nil
}

func (editors) Watch(p files.Process) files.Watch {
	if _, watched := fates.Load(p); watched {
		return fate{process: p}
	}
	return files.Unwatched
}

// shrink saves doc from a program that stays, so that the save waits for its fate.
func shrink(t *testing.T, s *servers) (a, program *member) {
	t.Helper()
	a = s.join("a")
	a.write("doc", "a long save")
	a.wait()
	program = a.as(newEditor())
	fates.Store(program.process, finished.Status{})
	program.write("doc", "short")
	time.Sleep(10 * time.Millisecond)
	require.Len(t, s.story(), 1)
	return a, program
}

func TestWhatHappensWhileASaveWaitsForItsWritersFate(t *testing.T) {
	const first = "doc=a long save"
	for name, c := range map[string]struct {
		act  func(a, program *member)
		want []string
	}{
		"nothing":          {func(_, _ *member) {}, []string{first, "doc=short"}},
		"it is read":       {func(a, _ *member) { require.Equal(a.t, "short", a.read("doc")) }, []string{first, "doc=short"}},
		"it saves again":   {func(_, p *member) { p.write("doc", "s") }, []string{first, "doc=short", "doc=s"}},
		"it saves another": {func(_, p *member) { p.write("done", "!") }, []string{first, "doc=short", "done=!"}},
		"a killed writer":  {func(a, _ *member) { a.open("doc", overwrite).write("ha").die() }, []string{first, "doc=short"}},
		"a replacement":    {func(a, _ *member) { a.replace("doc", "new") }, []string{first, "doc=short", "doc=new"}},
		"a deletion":       {func(a, _ *member) { a.remove("doc") }, []string{first, "doc=short", "-doc"}},
		"a restart":        {func(a, _ *member) { a.stop(); a.start(); a.connect() }, []string{first, "doc=short"}},
		"an fsync, then a power cut": {func(a, _ *member) {
			a.open("doc", os.O_RDONLY).sync().close()
			a.cutPower(faultdisk.LoseEverything)
			a.start()
			a.connect()
		}, []string{first, "doc=short"}},
		"it exits, and its script marks the end": {func(a, p *member) {
			fates.Store(p.process, finished.ExitedWith(0))
			a.write("done", "!")
		}, []string{first, "doc=short", "done=!"}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, program := shrink(t, s)
				c.act(a, program)
				a.wait()
				require.Equal(t, c.want, s.story())
				require.Zero(t, a.Status().Held+a.Status().Open)
				require.NoError(t, a.Audit())
			})
		})
	}
}

func TestARenameTakesASaveThatWaits(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, program := shrink(t, s)
		program.rename("doc", "other")
		require.Equal(t, tree{"other": "short"}, requireSame(a, s.join("b")))
	})
}

func TestASaveInDoubtIsHeldInPlace(t *testing.T) {
	for name, act := range map[string]func(a, program *member){
		"its writer was interrupted": func(_, program *member) {
			time.Sleep(timings.Grace / 2)
			fates.Store(program.process, finished.ExitedWith(130))
		},
		"the client was killed": func(a, _ *member) { a.kill(); a.start(); a.connect() },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, program := shrink(t, s)
				act(a, program)
				a.wait()
				a.open("doc", os.O_RDWR).close()
				a.cutPower(faultdisk.LoseEverything)
				a.start()
				a.connect()
				a.wait()
				require.Len(t, s.story(), 1)
				require.Equal(t, "short", a.read("doc"))
				require.Equal(t, 1, a.Status().Held)
				require.Empty(t, a.Incidents())
				require.NoError(t, a.Accept("shared/doc"))
				a.wait()
				require.Equal(t, "doc=short", s.story()[1])
			})
		})
	}
}
