package files_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

// meetMarkerLate changes "doc" on a device that has yet to read a colleague's save of it and their marker.
// It returns once the marker shows, with more of the log to come. A device's first change after an outage waits for all of that.
func meetMarkerLate(s *servers, isFirstChange bool, change, later func(*member)) (a, b *member) {
	a, b = s.join("a"), s.join("b")
	b.write("doc", "old")
	settle(b, a)
	a.disconnect()
	a.delay = func() { time.Sleep(time.Second) }
	if a.connect(); !isFirstChange {
		a.write("other", "work")
	}
	time.Sleep(time.Minute)
	backlog := func(prefix string) { // Each of its updates takes a second.
		for i := range 10 {
			b.mkdir(fmt.Sprint(prefix, i))
			b.wait()
		}
	}
	backlog("before")
	b.write("doc", "new")
	b.mkdir("DONE")
	backlog("after")
	later(b)
	b.wait()
	require.Equal(s.t, "old", a.read("doc"))
	change(a)
	require.Eventually(s.t, func() bool { return a.look("DONE") == nil }, time.Minute, 100*time.Millisecond)
	require.Error(s.t, a.look("after9"))
	return a, b
}

func TestAChangeHereHidesNothingPastAMarkerWhileTheLogIsLate(t *testing.T) {
	for name, c := range map[string]struct {
		change func(a *member)
		path   string
		copies int
	}{
		"touch": {func(a *member) {
			require.NoError(a.t, a.setAttr("doc", files.Change{Mtime: new(time.Now().Add(-time.Hour))}))
		}, "doc", 0},
		"move": {func(a *member) { a.rename("doc", "moved") }, "moved", 0},
		"save": {func(a *member) { a.write("doc", "mine") }, "doc", 1},
	} {
		for _, isFirstChange := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", first change ", isFirstChange), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := meetMarkerLate(s, isFirstChange, c.change, func(*member) {})
					require.Equal(t, "new", a.read(c.path), "beside the marker")
					require.Equal(t, "new", requireSame(a, b)[c.path])
					require.Len(t, a.Conflicts(), c.copies)
					require.NoError(t, a.Audit())
				})
			})
		}
	}
}

func TestASaveThatGaveWayInALateLogIsNoCopyIfTheRestOfThatClearsItsWay(t *testing.T) {
	for name, later := range map[string]func(b *member){
		"deleted": func(b *member) { b.remove("doc") },
		"equal":   func(b *member) { b.write("doc", "mine") },
	} {
		for _, isFirstChange := range []bool{false, true} {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := meetMarkerLate(s, isFirstChange, func(a *member) {
					a.write("new", "which keeps the save here during a catch-up")
					a.write("doc", "mine")
				}, later)
				require.Equal(t, "new", a.read("doc"), "beside the marker")
				require.Equal(t, "mine", requireSame(a, b)["doc"], "%s, %v", name, isFirstChange)
				require.Empty(t, a.Conflicts(), "%s, %v", name, isFirstChange)
				require.NoError(t, a.Audit())
			})
		}
	}
}
