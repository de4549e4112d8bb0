package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/timings"
)

func TestAChangeWaitsOnlyWhileItsJobMayGoOn(t *testing.T) {
	command := func(m *member) *member {
		p := newEditor()
		time.AfterFunc(time.Millisecond, func() { ended.Store(p, true) })
		return m.as(p)
	}
	inScript := func(m *member) *member {
		m = command(m)
		parents.Store(m.process, newEditor())
		return m
	}
	for name, c := range map[string]struct {
		change func(m *member)
		wait   time.Duration
	}{
		"rm":                    {func(m *member) { command(m).remove("d/f.txt") }, timings.ShortStep},
		"rm -r":                 {func(m *member) { command(m).remove("d") }, timings.ShortStep},
		"mv":                    {func(m *member) { command(m).rename("d/f.txt", "g.txt") }, timings.ShortStep},
		"mv over a file":        {func(m *member) { command(m).rename("d/f.txt", "other.txt") }, timings.ShortStep},
		"touch":                 {func(m *member) { command(m).write("DONE", "") }, timings.ShortStep},
		"mv to a backup":        {func(m *member) { command(m).rename("d/f.txt", "d/f.bak") }, timings.LongStep},
		"mv to an ignored name": {func(m *member) { command(m).rename("d/f.txt", "d/mine.txt") }, timings.LongStep},
		"rm in a script":        {func(m *member) { inScript(m).remove("d/f.txt") }, timings.LongStep},
		"mv in a script":        {func(m *member) { inScript(m).rename("d/f.txt", "g.txt") }, timings.LongStep},
		"a running program":     {func(m *member) { m.as(newEditor()).remove("d/f.txt") }, timings.LongStep},
		"a backup after a move": {func(m *member) { command(m).rename("d/f.txt", "g.txt"); command(m).rename("g.txt", "g.txt~") }, timings.LongStep},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				a.write(".vouchignore", "mine.txt\n")
				a.mkdir("d")
				a.write("d/f.txt", "one")
				a.write("other.txt", "two")
				a.wait()
				c.change(a)
				a.write("later.txt", "three")
				time.Sleep(c.wait - time.Millisecond)
				require.NotContains(t, s.story(), "later.txt=three")
				time.Sleep(timings.ShortStep)
				require.Contains(t, s.story(), "later.txt=three")
				require.Zero(t, a.Unsettled())
			})
		})
	}
}

func TestAStaleSaveKeepsItsNameOnlyWhileItsProgramRuns(t *testing.T) {
	for _, ends := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			a.write("doc", "one")
			editor := a.as(newEditor())
			editor.read("doc")
			settle(a, b)
			b.write("doc", "theirs")
			settle(a, b)
			editor.write("doc", "mine")
			if ends {
				ended.Store(editor.process, true)
			}
			time.Sleep(2 * timings.ShortStep)
			require.Equal(t, map[bool]string{false: "mine", true: "theirs"}[ends], a.read("doc"))
			time.Sleep(timings.LostRace)
			require.Equal(t, "theirs", a.read("doc"))
		})
	}
}
