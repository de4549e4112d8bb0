package files_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/wire"
)

func TestASaveByExchangeIsOneRevisionOfOneName(t *testing.T) {
	for _, names := range [][2]string{{"doc.tmp", "doc"}, {"doc", "doc.tmp"}} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a").as(newProcess())
			a.write("doc", "old")
			a.wait()
			a.write("doc.tmp", "new")
			require.NoError(t, a.tryRename(names[0], names[1], files.Exchange))
			a.remove("doc.tmp")
			a.wait()
			revisions := s.revisions()
			require.Len(t, revisions, 2, s.story())
			require.Equal(t, revisions[0].File, revisions[1].File)
			require.Equal(t, "new", s.text(revisions[1].Content))
		})
	}
}

func TestNoCommitEndsHalfwayThroughAnExchange(t *testing.T) {
	makers := map[string]func(m *member, name string){
		"file":       func(m *member, name string) { m.write(name, name) },
		"equal file": func(m *member, name string) { m.write(name, "equal") },
		"large file": func(m *member, name string) { m.write(name, noise(name[0], wire.BlockSize+1)) },
		"link":       func(m *member, name string) { require.NoError(m.t, m.trySymlink(name, name)) },
		"directory":  func(m *member, name string) { m.mkdir(name); m.write(name+"/in", name) },
	}
	for first, makeFirst := range makers {
		for second, makeSecond := range makers {
			for sent := range 3 {
				t.Run(fmt.Sprint(first, " with ", second, ", sent ", sent), func(t *testing.T) {
					t.Parallel()
					inBubble(t, func(t *testing.T, s *servers) {
						a, b := s.join("a"), s.join("b")
						for i, step := range []func(){func() { makeFirst(a, "x") }, func() { makeSecond(a, "y") }, func() {}} {
							if i == sent {
								settle(a, b)
								a.disconnect()
							}
							step()
						}
						require.NoError(t, a.tryRename("x", "y", files.Exchange))
						want := a.tree()
						time.Sleep(time.Millisecond)
						a.connect()
						settle(a, b)
						require.Equal(t, brief(want), brief(requireSame(a, b)))
						s.requireOnlyNames("x", "y", "in")
					})
				})
			}
		}
	}
}

// requireOnlyNames looks at the folder as each commit left it.
func (s *servers) requireOnlyNames(allowed ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	heads := map[uint64]*wire.Revision{}
	for _, update := range s.log {
		for _, revision := range update.Revisions {
			heads[revision.File] = revision
		}
		for _, head := range heads {
			name := string(head.Place.Name)
			require.True(s.t, head.Deleted || slices.Contains(allowed, name), "%s is not one of %s", name, strings.Join(allowed, ", "))
		}
	}
}
