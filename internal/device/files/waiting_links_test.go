package files_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestWhatSucceedsAWaitingFileThatHasMovedSharesItsFate(t *testing.T) {
	link := func(m *member, from, to string) { require.NoError(m.t, m.tryLink(from, to)) }
	for way, steps := range map[string][]func(*member){
		"a link": {func(m *member) { link(m, "e/settings", "doc") }},
		"a link to a link": {
			func(m *member) { link(m, "e/settings", "one") }, func(m *member) { link(m, "one", "doc"); m.remove("one") },
		},
		"a rename over it": {func(m *member) { m.write("e/sedAb12Cd", "text 2") }, func(m *member) { m.rename("e/sedAb12Cd", "e/settings") }},
		"a new file":       {func(m *member) { m.remove("e/settings") }, func(m *member) { m.write("e/settings", "text 2") }},
		"a backup":         {func(m *member) { m.rename("e/settings", "e/settings.bak") }, func(m *member) { m.write("e/settings", "text 2") }},
		"a link to a new file": {
			func(m *member) { m.remove("e/settings"); m.write("e/settings", "text 2") }, func(m *member) { link(m, "e/settings", "doc") },
		},
	} {
		for _, rule := range []string{"/d/settings\n", "/d/other\n"} {
			for restartAt := range len(steps) + 1 {
				t.Run(fmt.Sprint(way, rule, restartAt), func(t *testing.T) {
					inBubble(t, func(t *testing.T, s *servers) {
						a, b := s.join("A"), s.join("B")
						release := a.awaitRules(b, rule)
						a.mkdir("d")
						a.write("d/settings", "text 1")
						a.rename("d", "e")
						for i, step := range steps {
							if i == restartAt {
								a.stop()
								a.start()
								a.connect()
							}
							step(a)
						}
						release()
						time.Sleep(time.Minute)
						settle(a, b)
						hasLeft := slices.ContainsFunc(s.story(), func(save string) bool { return strings.Contains(save, "=text") })
						require.Equal(t, rule == "/d/other\n", hasLeft, s.story())
						require.NoError(t, a.Audit())
					})
				})
			}
		}
	}
}

func TestAWorkingCopyOfAWaitingFileSharesItsFate(t *testing.T) {
	for way, copyIt := range map[string]func(*member){
		"an editor's": func(m *member) { m.write("d/.settings.un~", m.read("d/settings")) },
		"of one that is replaced": func(m *member) {
			m.write("d/.settings.un~", m.read("d/settings"))
			m.remove("d/settings")
			m.write("d/settings", "other")
		},
		"a backup after a move": func(m *member) { m.rename("d", "e"); m.write("e/settings.orig", m.read("e/settings")) },
	} {
		for _, rule := range []string{"/d/settings\n", "/d/other\n"} {
			for _, restarts := range []bool{false, true} {
				t.Run(fmt.Sprint(way, rule, restarts), func(t *testing.T) {
					inBubble(t, func(t *testing.T, s *servers) {
						a, b := s.join("A"), s.join("B")
						release := a.awaitRules(b, rule)
						a.mkdir("d")
						a.write("d/settings", "text")
						if copyIt(a.as(newEditor())); restarts {
							a.stop()
							a.start()
							a.connect()
						}
						release()
						time.Sleep(time.Minute)
						settle(a, b)
						hasLeft := slices.ContainsFunc(s.story(), func(save string) bool {
							return strings.HasSuffix(save, "~=text") || strings.HasSuffix(save, ".orig=text")
						})
						if restarts && rule == "/d/settings\n" && way != "a backup after a move" {
							known.Fails(t, ".un~=text", fmt.Errorf("the servers have %q", s.story()))
						} else {
							require.Equal(t, rule == "/d/other\n", hasLeft, s.story())
						}
						require.NoError(t, a.Audit())
					})
				})
			}
		}
	}
}
