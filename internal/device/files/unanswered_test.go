package files_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
)

func TestAChangeThatTheLogHoldsHidesNoLaterRevisionWhileItIsUnanswered(t *testing.T) {
	for name, interrupt := range map[string]func(*member){
		"late":         func(*member) {},
		"disconnected": (*member).disconnect,
		"killed":       func(m *member) { m.kill(); m.start() },
		"cut":          func(m *member) { m.cutPower(faultdisk.LoseEverything); m.start() },
	} {
		for _, c := range []struct{ mine, rival, name string }{
			{"w doc", "s", "doc"}, {"w doc", "u doc", "doc"}, {"w new", "s", "new"}, {"w new", "u new", "new"},
			{"mv doc moved", "s", "moved"}, {"mv doc moved", "u doc", "moved"}, {"rm doc", "s", "doc"},
		} {
			t.Run(fmt.Sprint(name, c), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					b.write("doc", "first")
					settle(b, a)
					g := a.connectToBusyGateway()
					g.holdsAnswers.Store(true)
					a.play(c.mine + ";s")
					b.play(c.rival + ";s")
					g.holdsCommits.Store(false)
					time.Sleep(10 * time.Second)
					interrupt(a)
					b.write(c.name, "data")
					b.write("marker", "done")
					b.wait()
					a.connectToBusyGateway()
					time.Sleep(atOnce)
					require.Equal(t, "done", a.read("marker"))
					require.Equal(t, "data", a.read(c.name))
					a.disconnect()
					a.connect()
					require.Equal(t, b.tree(), requireSame(a, b))
				})
			})
		}
	}
}
