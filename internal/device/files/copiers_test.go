package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
)

func (m *member) endWith(status finished.Status) {
	fates.Store(m.process, status)
	ended.Store(m.process, true)
}

func TestACopierThatIsCutShortAsItReplacesAFileDeletesNothing(t *testing.T) {
	interrupted := finished.KilledBy(finished.Interrupt)
	for name, c := range map[string]struct {
		tool   string
		act    func(tool *member)
		end    finished.Status
		leaves string
	}{
		"interrupted":           {"install", func(*member) {}, interrupted, "good"},
		"failing":               {"unzip", func(*member) {}, finished.ExitedWith(2), "good"},
		"succeeding":            {"tar", func(*member) {}, finished.ExitedWith(0), ""},
		"no copier":             {"rm", func(*member) {}, interrupted, ""},
		"after the new file":    {"unzip", func(m *member) { m.write("in/doc", "newer"); m.write("next", "") }, interrupted, "newer"},
		"its directory is gone": {"tar", func(m *member) { m.program().play("rm in") }, interrupted, ""},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.mkdir("in")
				a.write("in/doc", "good")
				a.wait()
				tool := a.tool(c.tool)
				tool.remove("in/doc")
				c.act(tool)
				tool.endWith(c.end)
				require.Equal(t, c.leaves, requireSame(a, b)["in/doc"])
			})
		})
	}
}

func TestACopierThatStallsOrLosesItsClientDeletesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		act   func(a, tool *member)
		story []string
	}{
		"slow":               {func(_, tool *member) { time.Sleep(3 * time.Second); tool.write("doc", "newer") }, []string{"doc=newer"}},
		"stopped":            {func(_, _ *member) { time.Sleep(time.Minute) }, nil},
		"the client stops":   {func(a, _ *member) { a.startAgain() }, nil},
		"the client crashes": {func(a, _ *member) { a.crash() }, nil},
		"it goes on":         {func(_, tool *member) { tool.write("other", "new") }, []string{"-doc", "other=new"}},
		"it ends late":       {func(_, tool *member) { time.Sleep(3 * time.Second); tool.exit() }, []string{"-doc"}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.write("doc", "good")
				a.wait()
				tool := a.tool("tar")
				tool.remove("doc")
				c.act(a, tool)
				requireSame(a, b)
				require.Equal(t, append([]string{"doc=good"}, c.story...), s.story())
			})
		})
	}
}

func TestAFileThatIsMovedOutIsDeletedThoughItsMoverFails(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "good")
		a.wait()
		mv := a.tool("mv")
		mv.read("doc")
		mv.remove("doc")
		mv.endWith(finished.ExitedWith(1))
		require.Empty(t, requireSame(a, b))
	})
}

func TestALikelySecretOfALongOrFailingCopyHoldsUpNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		cp := a.tool("cp")
		cp.write(".env.example", "work")
		time.Sleep(10 * time.Second)
		require.Equal(t, "work", b.read(".env.example"))
		cp.open("talk.key", overwrite).write("work").sync().close()
		time.Sleep(time.Second)
		cp.endWith(finished.ExitedWith(1))
		require.Equal(t, "work", requireSame(a, b)["talk.key"])
	})
}

func TestAnEmptyFileThatIsArchivedIsDeletedThoughTarFails(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("empty", "")
		a.wait()
		tar := a.tool("tar")
		tar.remove("empty") // It has no need to open that.
		tar.endWith(finished.ExitedWith(2))
		require.Empty(t, requireSame(a, b))
	})
}
