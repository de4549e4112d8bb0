package files_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

func TestAQueueThatDrainsSlowlyHidesNoColleaguesSave(t *testing.T) {
	eachOfSeeds(t, 60, func(t *testing.T, s *servers, random *rand.Rand) {
		a, b := s.join("A"), s.join("B")
		b.play("w x")
		settle(b, a)
		g := a.connectToBusyGateway()
		anyName := func() string { return pick(random, "x", "x", "y", "z") }
		var steps []string
		for i := range 16 {
			m, name, other, text := pick(random, a, a, b), anyName(), anyName(), fmt.Sprint("text ", i)
			verb, err := pick(random, "write", "write", "write", "replace", "move", "move", "delete", "touch", "commit"), error(nil)
			map[string]func(){
				"write":   func() { m.write(name, text) },
				"replace": func() { m.replace(name, text) },
				"move":    func() { err = m.tryRename(name, other, files.NoReplace) },
				"delete":  func() { err = m.tryRemoveAll(name) },
				"touch":   func() { err = m.setAttr(name, files.Change{Mtime: new(time.Now())}) },
				"commit":  func() { g.passes.Store(true) },
			}[verb]()
			if err == nil {
				steps = append(steps, fmt.Sprint(m.name, " ", verb, " ", name, " ", other, ";"))
			}
			time.Sleep(8 * time.Second)
			if g.passes.Store(false); m == b && (verb == "write" || verb == "replace") {
				require.Contains(t, contents(a.tree()), text, steps)
			}
		}
		g.holdsCommits.Store(false)
		requireSame(a, b)
	})
}
