package files_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
)

// behind has a's queue stop after its first change, at an upload, while b's change wins.
func behind(s *servers, first func(a *member), theirs func(b *member), name string) (a, b *member, large string) {
	a, b, large = s.join("a"), s.join("b"), noise(1, 9<<20)
	a.write("doc", "one")
	settle(a, b)
	a.disconnect()
	first(a)
	a.write(name, large)
	theirs(b)
	b.wait()
	a.holdUploads = true
	a.connect()
	time.Sleep(time.Second)
	return a, b, large
}

func TestAWinnerDoesNotWaitForTheSavesThatFollowALostOne(t *testing.T) {
	for name, mishap := range map[string]func(*member){
		"nothing":     func(*member) {},
		"a kill":      func(m *member) { m.kill(); m.start() },
		"a power cut": func(m *member) { m.cutPower(faultdisk.LoseEverything); m.start() },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, large := behind(s, func(a *member) { a.write("doc", "lost") }, func(b *member) { b.write("doc", "theirs") }, "doc")
				copied := string(s.revisions()[2].Place.Name)
				require.Equal(t, "theirs", a.read("doc"))
				require.True(t, a.read(copied) == large)

				a.write("doc", "on theirs")
				time.Sleep(time.Second)
				a.disconnect()
				mishap(a)
				a.holdUploads = false
				a.connect()
				settle(a, b)
				require.Len(t, requireSame(a, b), 2)
				require.Equal(t, "on theirs", b.read("doc"))
				require.True(t, b.read(copied) == large)
			})
		})
	}
}

func TestANameDoesNotWaitForEditsOfTheFileThatLostIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, large := behind(s, func(a *member) { a.write("new", "lost") }, func(b *member) { b.rename("doc", "new") }, "new")
		copied := string(s.revisions()[2].Place.Name)
		require.Equal(t, "one", a.read("new"))
		require.True(t, a.read(copied) == large)

		a.disconnect()
		a.holdUploads = false
		a.connect()
		settle(a, b)
		require.Len(t, requireSame(a, b), 2)
		require.True(t, b.read(copied) == large)
	})
}

func TestWhatAColleagueMovesToANameIsNotOverwrittenUnread(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "written here")
		settle(a, b)
		a.disconnect()
		a.write("new", "draft")
		editor := a.as(newEditor())
		editor.read("new")
		b.rename("doc", "new")
		b.wait()
		a.connect()
		settle(a, b)
		editor.replace("new", "edited draft")
		time.Sleep(3 * time.Second)
		settle(a, b)
		require.Equal(t, "written here", b.read("new"))
		require.Contains(t, slices.Collect(maps.Values(brief(requireSame(a, b)))), "edited draft")
	})
}
