package files_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAColleaguesFileShowsInADirectoryWhoseTwinIsQueued(t *testing.T) {
	const mine = "step 3 of a"
	for _, c := range []struct {
		theirs, mine string
		want         tree // Of files.
	}{
		{"", "", tree{"r/s/t/mine": mine, "r/s/t/theirs": unread}},
		{"", "mv r m", tree{"m/s/t/mine": mine, "m/s/t/theirs": unread}},
		{"", "rm r", tree{}},
		{"u r/late", "rm r/s;mv r m", tree{"m/late": unread}},
		{"mv r old", "", tree{"old/s/t/mine": mine, "old/s/t/theirs": unread}},
		{"mv r old", "mv old m", tree{"m/s/t/mine": mine, "m/s/t/theirs": unread}},
		{"rm r", "u r/s/late", tree{"r/s/t/mine": mine, "r/s/late": unread}},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(c.theirs, "|", c.mine, ", restarts ", restarts), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					a.disconnect()
					a.connectWithoutUploads()
					a.write("render", noise(1, 6*megabyte))
					a.play("md r;md r/s;md r/s/t;w r/s/t/mine;s")
					b.play("md r;md r/s;md r/s/t;u r/s/t/theirs")
					if b.wait(); restarts {
						a.kill()
						a.start()
						a.connectWithoutUploads()
					}
					time.Sleep(9 * time.Second)
					require.Equal(t, unread, a.read("r/s/t/theirs"))
					b.play(c.theirs + ";s")
					a.play(c.mine + ";s")
					require.NoError(t, a.Audit())
					a.resumeUploads()
					shown := requireSame(a, b)
					maps.DeleteFunc(shown, func(name, text string) bool { return name == "render" || text == "/" })
					require.Equal(t, c.want, shown)
				})
			})
		}
	}
}

func TestARuleStillStopsAQueuedFileWhoseDirectoryHasJoinedItsTwin(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.disconnect()
		a.connectWithoutUploads()
		a.write("render", noise(1, 6*megabyte))
		a.play("md d;w d/secret;s")
		b.play("md d;u d/theirs;s;s")
		require.Equal(t, unread, a.read("d/theirs"))
		a.write(".vouchignore", "d/secret\n")
		a.play("s")
		a.resumeUploads()
		settle(a, b)
		require.Contains(t, a.tree(), "d/secret")
		require.NotContains(t, b.tree(), "d/secret")
	})
}

func TestAChangeBehindAnUploadHidesNoColleaguesFile(t *testing.T) {
	for _, c := range []struct{ mine, theirs, shows string }{
		{"rm d", "w d/frame", "d/frame"},
		{"rm d", "w d/e/frame", "d/e/frame"},
		{"rm d", "mv other d/frame", "d/frame"},
		{"rm d;s;md d;w d/mine", "w d/frame", "d/frame"},
		{"mv doc frame", "w frame", "frame"},
		{"mv doc frame", "mv other frame", "frame"},
		{"w doc;s;mv doc frame", "w frame", "frame"},
		{"w new;s;mv new frame", "w frame", "frame"},
		{"w frame", "mv other frame", "frame"},
		{"mv d out", "md out;w out/frame", "out/frame"},
		{"w out", "md out;w out/frame", "out/frame"},
		{"md frame", "w frame", "frame"},
		{"w doc", "rm doc;s;w doc", "doc"},
	} {
		t.Run(c.mine+"|"+c.theirs, func(t *testing.T) {
			var ends [2]tree
			for i, waits := range []time.Duration{0, 9 * time.Second} {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					a.play("md d;md d/e;s;s;s;w d/e/old;w doc;w other")
					settle(a, b)
					a.disconnect()
					a.connectWithoutUploads()
					a.write("render", noise(1, 6*megabyte))
					a.play(c.mine + ";s")
					b.play(c.theirs)
					if b.wait(); waits > 0 {
						time.Sleep(waits)
						require.Equal(t, b.read(c.shows), a.read(c.shows))
					}
					a.resumeUploads()
					ends[i] = requireSame(a, b)
					delete(ends[i], "render")
				})
			}
			require.ElementsMatch(t, contents(ends[0]), contents(ends[1]), "giving way changed the outcome")
		})
	}
}

func TestADirectoryJoinsItsQueuedTwinBeforeALaterMarkerShows(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.disconnect()
		a.connectWithoutUploads()
		a.write("render", noise(1, 6*megabyte))
		a.play("md r;md r/s;s")
		b.play("md r;md r/s;u r/s/frame;u DONE")
		require.Eventually(t, func() bool { _, err := a.tryRead("DONE"); return err == nil }, time.Minute, time.Millisecond)
		require.Equal(t, unread, a.read("r/s/frame"))
		a.resumeUploads()
		requireSame(a, b)
	})
}
