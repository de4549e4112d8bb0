package files_test

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/folder"
	"vouch/internal/wire"
)

func TestADeletionIsNotSentAgainWithoutTheCopyThatWasSavedBeforeIt(t *testing.T) {
	original, packed := noise(1, 2*megabyte), noise(2, 2*megabyte)
	for evicts, want := range map[bool]tree{false: {"scans.gz": packed}, true: {"scans": "/", "scans/raw": original}} {
		inBubble(t, func(t *testing.T, s *servers) {
			ana, ben := s.join("ana"), s.join("ben")
			ben.play("md scans;w earlier")
			ben.write("scans/raw", original)
			strike := s.disaster(ben, ana)
			ben.disconnect()
			ana.play("rm earlier;s")
			ana.write("scans.gz", packed)
			ana.remove("scans")
			if ana.wait(); evicts {
				_, err := ana.Evict("shared", nil)
				require.NoError(t, err)
			}
			strike()
			connectInTurn(ana, ben)
			require.Equal(t, brief(want), brief(ben.tree()))
			require.Equal(t, brief(want), brief(ana.tree()))
			if evicts {
				require.Contains(t, fmt.Sprint(ana.Status().Problems), "raw a deletion was not sent again")
			}
		})
	}
}

func TestADeletionWhoseNameIsTakenGoesThoughAnEarlierSaveIsLost(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana := s.join("ana")
		ana.play("md out;w out/x;w note")
		strike := s.disaster(ana)
		ana.write("video", noise(1, 2*megabyte))
		ana.wait()
		_, err := ana.Evict("shared/video", nil)
		require.NoError(t, err)
		ana.remove("out")
		ana.play("rm note;s;md out")
		ana.write("out/x", "rebuilt")
		ana.wait()
		strike()
		ana.write("note", "anew")
		connectInTurn(ana)
		require.Equal(t, tree{"out": "/", "out/x": "rebuilt", "note": "anew"}, s.join("ben").tree())
	})
}

func TestADevicesRewindIsSentAgainAsOne(t *testing.T) {
	good := tree{"spoilt": noise(1, 2*megabyte), "deleted": noise(2, 2*megabyte)}
	for _, evicts := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			mal, ben := s.join("mal"), s.join("ben")
			for name, text := range good {
				mal.write(name, text)
			}
			settle(mal, ben)
			time.Sleep(time.Hour)
			before := time.Now()
			time.Sleep(time.Hour)
			mal.play("w spoilt;rm deleted;w junk")
			strike := s.disaster(mal, ben)
			mal.disconnect()
			plan, err := folder.Rewind(s.meta.View(), &wire.RewindRequest{Folder: folderID, ToTimeNs: before.UnixNano()}, wire.ID{1})
			require.NoError(t, err)
			for _, step := range plan.Steps {
				s.commit("ben", &wire.CommitRequest{Ops: step.Ops})
			}
			if ben.wait(); evicts {
				_, err := ben.Evict("shared", nil)
				require.NoError(t, err)
			}
			strike()
			restored := len(s.revisions())
			connectInTurn(ben, mal)
			require.Equal(t, brief(good), brief(mal.tree()))
			for _, revision := range s.revisions()[restored:] {
				require.NotNil(t, revision.Origin, "the brake would count %s", revision.Place.Name)
			}
		})
	}
}

func TestAnEvictedSaveIsSentAgainIfItsBlocksSurvive(t *testing.T) {
	for _, size := range []int{100, wire.BlockSize + megabyte} {
		inBubble(t, func(t *testing.T, s *servers) {
			ana := s.join("ana")
			ana.write("edited", "earlier")
			strike := s.disaster(ana)
			want := tree{"new": noise(1, size), "edited": noise(2, size)}
			for name, text := range want {
				ana.write(name, text)
			}
			ana.wait()
			surviving := maps.Clone(s.blocks)
			ana.write("gone", noise(3, size))
			ana.wait()
			_, err := ana.Evict("shared", nil)
			require.NoError(t, err)
			strike()
			s.blocks = surviving
			connectInTurn(ana)
			require.Equal(t, brief(want), brief(s.join("ben").tree()))
			require.Equal(t, brief(want), brief(ana.tree()))
		})
	}
}
