package files_test

import (
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

// stallDownloads has a member hear of revisions without getting their bytes, for an hour or until it is offline.
func (m *member) stallDownloads() {
	end := time.Now().Add(time.Hour)
	m.servers.terse = true
	m.beforeFetch = func(wire.Hash) {
		for m.online.Load() && time.Now().Before(end) {
			time.Sleep(time.Second)
		}
	}
}

func TestAnOlderRevisionNeverShowsUnderANewerName(t *testing.T) {
	for way, stopArrivals := range map[string]func(a *member){
		"a disconnection": (*member).disconnect,
		"a kill":          func(a *member) { a.kill(); a.start() },
		"a full disk":     func(a *member) { a.disk.Fill(0); _ = a.tryMkdir("d"); time.Sleep(time.Minute) },
	} {
		for _, isTaken := range []bool{false, true} {
			t.Run(fmt.Sprint(way, ", old name taken ", isTaken), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					b.write("draft", "old")
					settle(b, a)
					a.stallDownloads()
					b.write("draft", "new")
					b.wait()
					b.rename("draft", "final")
					older := "draft"
					if b.wait(); isTaken {
						b.mkdir("draft")
						older = "final (last whole revision)"
					}
					time.Sleep(time.Minute)
					require.Contains(t, a.names(""), "final")

					stopArrivals(a)
					synctest.Wait()
					if a.Connected() && isTaken { // What took the name may be a marker.
						require.ElementsMatch(t, []string{"d", "draft", "final"}, a.names(""))
						require.NotEmpty(t, a.Status().Problems)
						_, err := a.tryRead("final")
						require.ErrorIs(t, err, syscall.EIO)
					} else {
						require.NotContains(t, a.names(""), "final")
						require.Equal(t, "old", a.read(older))
						require.Contains(t, a.problemPaths(), older)
					}

					a.disk.Heal()
					time.Sleep(time.Hour)
					a.connect()
					require.Equal(t, "new", requireSame(a, b)["final"])
					require.Empty(t, a.Status().Problems)
				})
			})
		}
	}
}

func TestAMoveThatCameBeforeTheEditOutlastsGoingOffline(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("draft", "old")
		settle(b, a)
		b.rename("draft", "final")
		settle(b, a)
		a.stallDownloads()
		b.write("final", "new")
		time.Sleep(time.Minute)
		a.disconnect()
		require.Equal(t, tree{"final": "old"}, a.tree())
		require.Equal(t, []string{"final"}, a.problemPaths())
	})
}

func TestAnEditUnderANameThatWentBackIsAConflictCopy(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("draft", "old")
		settle(b, a)
		a.stallDownloads()
		b.write("draft", "new")
		b.rename("draft", "final")
		time.Sleep(time.Minute)
		a.disconnect()
		a.open("draft", appending).write("er").close()
		time.Sleep(time.Hour)
		require.Equal(t, tree{"draft": "older"}, a.tree())
		a.connect()
		shown := requireSame(a, b)
		require.Equal(t, "new", shown["final"])
		require.ElementsMatch(t, []string{"new", "older"}, contents(shown))
	})
}

func TestAPowerCutTakesBackNoDirectoryThatWasSeen(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		time.Sleep(time.Minute)
		b.mkdir("done")
		time.Sleep(5 * time.Millisecond)
		_, err := a.walkFor(newEditor(), "done")
		require.NoError(t, err)
		a.cutPower(faultdisk.LoseEverything)
		a.start()
		require.Equal(t, []string{"done"}, a.names(""))
	})
}
