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
