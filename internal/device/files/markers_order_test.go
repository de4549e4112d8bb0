package files_test

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

func TestAMarkerFollowsARenameWhateverBecomesOfEitherName(t *testing.T) {
	for _, next := range []string{"w current", "w new;mv new current", "ln DONE current", "md current", "mv take later", "mv take current"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.write("current", "result")
			a.wait()
			a.as(newEditor()).play("mv current take;w DONE;" + next + ";s")
			a.wait()
			first := func(name string) int {
				return slices.IndexFunc(s.revisions(), func(r *wire.Revision) bool { return string(r.Place.Name) == name })
			}
			require.Positive(t, first("take"), next)
			require.Less(t, first("take"), first("DONE"), next)
		})
	}
}

func TestAFullDiskTakesNothingBackFromBehindAMarker(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("cut", "old")
		settle(b, a)
		a.disconnect()
		a.beforeFetch = func(wire.Hash) { time.Sleep(time.Minute) }
		a.connect()
		b.write("cut", noise(1, 5*megabyte))
		b.write("sound", noise(2, 5*megabyte))
		b.mkdir("DONE")
		b.wait()
		time.Sleep(time.Second)
		a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Writes | faultdisk.Creates, Err: syscall.ENOSPC})
		b.mkdir("more")
		time.Sleep(5 * time.Second)
		require.NoError(t, a.look("DONE"))
		for _, name := range []string{"cut", "sound"} {
			attr, err := a.stat(name)
			require.NoError(t, err, name)
			require.EqualValues(t, 5*megabyte, attr.Size, name)
		}
		a.disk.Heal()
	})
}

func TestALookupWaitsBetweenTwoTriesAtASnapshot(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.disconnect()
		b.mkdir("data")
		b.wait()
		a.SetConnected(true)
		a.beginSnapshotAndLoseTheServers()
		found := make(chan error, 1)
		go func() { found <- a.look("data") }()
		time.Sleep(5 * time.Second)
		require.NoError(t, a.snapshot(a.Core))
		require.NoError(t, <-found)
	})
}

func TestAQueuedTouchHidesNoColleaguesChange(t *testing.T) {
	for touched, theirs := range map[string]string{"live": "mv live old;mv next live", "link": "sl next new;mv new link", "other": "mv other moved"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			b.play("md live;md next;w live/scene;u next/scene;sl live link;sl live other")
			settle(b, a)
			g := a.connectToBusyGateway()
			require.NoError(t, a.setAttr(touched, files.Change{Mtime: new(time.Now().Add(-time.Hour))}))
			time.Sleep(time.Second)
			b.play(theirs + ";s")
			require.Equal(t, b.tree(), a.tree(), touched)
			require.Positive(t, a.Status().Pending)
			want := b.tree()
			g.holdsCommits.Store(false)
			require.Equal(t, want, requireSame(a, b))
		})
	}
}

func TestAProgramThatRendersForLongShowsNoGapWhileNothingWaitsForIt(t *testing.T) {
	for name, waits := range map[string]func(a, b *member){
		"nothing":      nil,
		"a later save": func(a, _ *member) { a.write("other", "work") },
		"a colleague":  func(_, b *member) { b.play("r doc;u doc") },
		"a person":     func(a, _ *member) { a.wait() },
		"its limit":    func(_, _ *member) { time.Sleep(time.Minute) },
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			editor := a.as(newEditor())
			editor.write("doc", "first")
			settle(a, b)
			editor.rename("doc", "doc.bak")
			time.Sleep(30 * time.Second)
			require.Equal(t, "first", b.read("doc"))
			if waits == nil {
				editor.write("doc", "second")
				require.Equal(t, tree{"doc": "second", "doc.bak": "first"}, requireSame(a, b))
				return
			}
			began := time.Now()
			waits(a, b)
			require.True(t, name == "its limit" || time.Since(began) < time.Second)
			time.Sleep(time.Second)
			require.Contains(t, b.tree(), "doc.bak", name)
		})
	}
}

func TestAMarkerFollowsADeletionThatAwaitsItsDownload(t *testing.T) {
	for _, moved := range []string{"takes", "takes/bad"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			b.write(rulesName, "private/\n")
			b.mkdir("takes")
			b.write("takes/bad", noise(1, megabyte))
			settle(b, a)
			_, err := a.Evict("shared/takes", nil)
			require.NoError(t, err)
			a.disconnect()
			a.beforeFetch = func(wire.Hash) { time.Sleep(10 * time.Second) }
			a.connect()
			a.play("md private;mv " + moved + " private/it;w DONE;s")
			require.NotContains(t, b.tree(), "DONE", moved)
			settle(a, b)
			require.Contains(t, b.tree(), "DONE")
			require.NotContains(t, b.tree(), moved)
		})
	}
}

func TestAnOpenFileOnDemandIsNoDatabaseForLackingItsHeader(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("frames", noise(1, 8<<20))
		settle(b, a)
		_, err := a.Evict("shared/frames", nil)
		require.NoError(t, err)
		defer a.as(newEditor()).open("frames", os.O_RDWR).close()
		b.write("frames", "take 2")
		settle(b, a)
		require.Equal(t, tree{"frames": "take 2"}, brief(a.tree()))
	})
}

func TestADeviceThatReturnsWithAFullDiskShowsNoMarkerBesideOldData(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("cut", "old")
		settle(b, a)
		a.stallDownloads()
		b.play("w cut;md DONE;s")
		a.disconnect()
		time.Sleep(time.Minute)
		a.disk.Fill(0)
		a.play("md d;s")
		a.connect()
		time.Sleep(time.Minute)
		var wrong error
		if text, _ := a.tryRead("cut"); text == "old" && a.look("DONE") == nil {
			wrong = errors.New("old data beside its marker")
		}
		a.disk.Heal()
		known.Fails(t, "old data", wrong)
	})
}

func TestASaveThroughAnyNameKeepsItsHistoryThoughALogIsWrittenMeanwhile(t *testing.T) {
	for _, steps := range []string{"mv f f.1;w log;rm f.1", "mv f g;w log;rm g", "mv f f.1;w log;mv f.1 f.2;rm f.2"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.play("w f;s")
			a.as(newEditor()).play(steps + ";w f;s")
			require.False(t, slices.ContainsFunc(s.revisions(), func(r *wire.Revision) bool { return r.Deleted }), steps)
		})
	}
}

func TestAFileOnDemandThatIsOpenOnlyToWriteNeedsNoHeader(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("frames", noise(1, 8<<20))
		settle(b, a)
		_, err := a.Evict("shared/frames", nil)
		require.NoError(t, err)
		fetched := a.fetched.Load()
		defer a.as(newEditor()).open("frames", os.O_WRONLY).close()
		require.Equal(t, fetched, a.fetched.Load())
		b.write("frames", "take 2")
		settle(b, a)
		require.Equal(t, tree{"frames": "take 2"}, brief(a.tree()))
	})
}
