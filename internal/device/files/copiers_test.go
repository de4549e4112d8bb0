package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/finished"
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

func TestALikelySecretStaysIfItsCopierIsCutShort(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		tar := a.tool("tar")
		tar.write(".env", "secret")
		tar.write("code", "work")
		time.Sleep(time.Second)
		tar.endWith(finished.KilledBy(finished.Interrupt))
		requireNoLeak(a, b)
		require.Equal(t, tree{"code": "work"}, b.tree())
		require.Equal(t, []string{".env"}, a.problemPaths())
	})
}

func TestALikelySecretWaitsAMinuteForItsRules(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		tar := a.tool("tar")
		tar.write(".env", "secret")
		tar.write("public.pem", "work")
		time.Sleep(50 * time.Second)
		tar.write(rulesName, ".env\n")
		time.Sleep(20 * time.Second)
		require.Equal(t, tree{"public.pem": "work", rulesName: ".env\n"}, b.tree(), "though its copier goes on")
		requireNoLeak(a, b)
	})
}
