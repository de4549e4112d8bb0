package files_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/files/watch"
	"vouch/internal/device/rules/report"
	"vouch/internal/wire"
)

// overwritten has a replace b's save of d/doc unread, with c looking on.
func overwritten(s *servers, overwrite func(a *member)) (a, b, c *member) {
	a, b, c = s.join("a"), s.join("b"), s.join("c")
	b.mkdir("d")
	b.write("d/doc", "theirs")
	settle(b, a, c)
	overwrite(a)
	time.Sleep(time.Minute)
	settle(a, b, c)
	return a, b, c
}

func (m *member) state(name string) string {
	m.t.Helper()
	state, err := m.StateOf(m.full(name))
	require.NoError(m.t, err)
	require.Equal(m.t, state.String(), m.xattr(name, report.StateAttribute))
	return state.String()
}

func TestOnlyItsLoserIsToldOfAnUnreadOverwrite(t *testing.T) {
	for name, overwrite := range map[string]func(*member){
		"in place":        func(a *member) { a.write("d/doc", "mine") },
		"by rename":       func(a *member) { a.replace("d/doc", "mine") },
		"by a patch":      func(a *member) { a.open("d/doc", os.O_WRONLY).write("m").close() },
		"after deleting":  func(a *member) { a.remove("d/doc"); a.write("d/doc", "mine") },
		"and then edited": func(a *member) { a.write("d/doc", "mine"); a.open("d/doc", os.O_RDWR).write("f").close() },
		"before a crash":  func(a *member) { a.disconnect(); a.write("d/doc", "mine"); a.kill(); a.start(); a.connect() },
		"held over a crash": func(a *member) {
			a.open("d/doc", os.O_WRONLY).write("m").sync()
			a.kill()
			a.start()
			a.connect()
			require.NoError(a.t, a.Accept("shared/d/doc"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, c := overwritten(s, overwrite)
				require.Zero(t, a.Status().Doubted+c.Status().Doubted)
				b.stop()
				b.start()
				require.Equal(t, 1, b.Status().Doubted)
				require.Len(t, b.Status().Problems, 1)
				require.Contains(t, b.Status().Problems[0].Message, fmt.Sprintf("`vouch restore shared/d/doc --revision %.6x --if ", s.revisions()[1].Id))
			})
		})
	}
}

func TestWhatSettlesADoubt(t *testing.T) {
	for name, row := range map[string]struct {
		act  func(a, b *member)
		left int
	}{
		"accept":                           {func(_, b *member) { require.NoError(b.t, b.Accept("shared/d/doc")) }, 0},
		"accept of its directory":          {func(_, b *member) { require.NoError(b.t, b.Accept("shared")) }, 0},
		"accept by name, elsewhere":        {func(a, _ *member) { require.NoError(a.t, a.Accept("shared/d/doc")) }, 0},
		"not accept of a directory, there": {func(a, _ *member) { require.NoError(a.t, a.Accept("shared")) }, 1},
		"its loser's edit":                 {func(_, b *member) { b.open("d/doc", os.O_RDWR).write("f").close() }, 0},
		"a deletion":                       {func(_, b *member) { b.remove("d") }, 0},
		"not a move":                       {func(a, _ *member) { a.rename("d/doc", "moved") }, 1},
		"not a lost index":                 {func(_, b *member) { b.kill(); b.loseIndex(); b.comeBack() }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, _ := overwritten(s, func(a *member) { a.write("d/doc", "mine") })
				row.act(a, b)
				settle(a, b)
				require.Equal(t, row.left, b.Status().Doubted)
				require.Equal(t, row.left == 1, s.revisions()[len(s.revisions())-1].Doubt != nil)
			})
		})
	}
}

func TestAFileSaysItsState(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, _ := overwritten(s, func(a *member) { a.write("d/doc", "mine") })
		require.Equal(t, "doubted", b.state("d"))
		b.write(".vouchignore", "private")
		for _, name := range []string{"private", "plain", "evicted", "held", "raced"} {
			b.write(name, name)
		}
		settle(b, a)
		b.read("raced")
		a.open("raced", os.O_RDWR).write("a").close()
		settle(a, b)
		b.write("raced", "stale")
		time.Sleep(time.Minute)
		b.open("held", os.O_RDWR).write("x").sync()
		b.kill()
		b.start()
		b.connect()
		settle(b, a)
		_, err := b.Evict("shared/evicted", nil)
		require.NoError(t, err)
		b.disconnect()
		b.write("d/unsent", "x")
		defer b.open("open", os.O_CREATE|os.O_WRONLY).write("x").close()
		for name, want := range map[string]string{
			"private": "ignored", "held": "held", "open": "open", "d/unsent": "pending", "d/doc": "doubted", "d": "pending", "": "held",
			b.Conflicts()[0].Path[len("shared/"):]: "conflict", "evicted": "on-demand", "plain": "synced",
		} {
			require.Equal(t, want, b.state(name), name)
		}
		b.onNode("plain", func(n files.Node) error {
			require.ErrorIs(t, b.SetXattr(n, report.StateAttribute, []byte("held"), 0), syscall.EPERM)
			listed, err := b.ListXattr(n)
			require.Empty(t, listed)
			return err
		})
	})
}

func TestOnlyWhatTheBrakeStopsIsBraked(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		_, b, _ := overwritten(s, func(a *member) { a.write("plain", "x"); a.write("harmed", "x") })
		s.defers.Store(&wire.Deferral{Reason: wire.Braked})
		b.rewrite("harmed", "y")
		b.remove("d/doc")
		time.Sleep(time.Minute)
		for name, want := range map[string]string{"harmed": "braked", "d": "braked", "plain": "synced"} {
			require.Equal(t, want, b.state(name), name)
		}
	})
}

func TestTextThatPassesBetweenChildrenOverwritesNothingUnread(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("doc", "first")
		settle(b, a)
		script := a.as(newEditor())
		reader := script.child()
		outside := reader.read("doc") // As in a file under /tmp.
		ended.Store(reader.process, true)
		b.write("doc", unread)
		settle(b, a)
		script.child().write("doc", outside+" and mine")
		require.ElementsMatch(t, []string{unread, "first and mine"}, contents(requireSame(a, b)))
	})
}

// rewrite is write by a program that has read the file, which leaves no mark.
func (m *member) rewrite(name, text string) {
	m.t.Helper()
	program := m.as(newEditor())
	program.read(name)
	program.write(name, text)
}

func TestWatchTellsOfEachChangeOfAMark(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, _ := overwritten(s, func(*member) {})
		here, there := watch.NewQueue("shared"), watch.NewQueue("shared")
		defer a.Watch(here)()
		defer b.Watch(there)()
		a.write("d/doc", "mine")
		settle(a, b)
		require.NoError(t, b.Accept("shared/d/doc"))
		settle(b, a)
		for queue, want := range map[*watch.Queue]string{here: "write false, attributes true, attributes false, ", there: "write true, attributes false, "} {
			changes, err := queue.Next(t.Context())
			require.NoError(t, err)
			got := ""
			for _, change := range changes {
				got += fmt.Sprint(change.Verb, " ", change.Doubt != "", ", ")
			}
			require.Equal(t, want, got)
		}
	})
}

func TestACommandAndAStaleEditorKeepTheirConflictCopiesApart(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, _ := overwritten(s, func(*member) {})
		editor := a.as(newEditor())
		editor.read("d/doc")
		b.rewrite("d/doc", unread)
		for i, writer := range []*member{editor, a, editor, a} {
			time.Sleep(time.Minute)
			settle(b, a)
			writer.write("d/doc", fmt.Sprint(i))
		}
		require.ElementsMatch(t, []string{"/", unread, "2", "3"}, contents(requireSame(a, b)))
	})
}

func TestAFileThatIsMovedAsideMayBeMadeAnew(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, _ := overwritten(s, func(a *member) { a.read("d/doc") })
		b.rewrite("d/doc", unread)
		settle(b, a)
		a.rename("d/doc", "d/kept")
		a.write("d/doc", "new")
		require.Equal(t, tree{"d": "/", "d/doc": "new", "d/kept": unread}, requireSame(a, b))
	})
}

func TestAStalePatchThroughAMappingIsMarked(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, _ := overwritten(s, func(*member) {})
		editor := a.as(newEditor())
		editor.read("d/doc")
		b.rewrite("d/doc", noise(1, 8192))
		settle(b, a)
		f, page := editor.open("d/doc", os.O_RDWR), make([]byte, 4096)
		_, err := editor.ReadPages(t.Context(), f.handle, page, 0)
		require.NoError(t, err)
		page[0]++
		require.NoError(t, editor.Write(t.Context(), 0, f.handle, page, 0))
		f.close()
		require.Len(t, requireSame(a, b), 3)
		require.Equal(t, 1, a.Status().Doubted)
	})
}
