package files_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

func TestAColleaguesDeletionAndMoveThatARestoreUndidAreNamedUntilTheyAreSentAgain(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana, ben := s.join("ana"), s.join("ben")
		ben.play("w withdrawn;w draft;w other")
		strike := s.disaster(ben, ana)
		ana.play("rm withdrawn;mv draft final")
		settle(ana, ben)
		strike()
		connectInTurn(ben)
		ben.stop()
		ben.start()
		ben.connect()
		require.ElementsMatch(t, []string{"withdrawn", "draft"}, ben.problemPaths())
		connectInTurn(ana, ben)
		require.Empty(t, ben.problemPaths())
	})
}

func TestLostStoresThroughAMappingAreNamedAfterARestart(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "old")
		a.wait()
		mapped := a.open("doc", os.O_RDWR)
		a.disk.Fill(0)
		require.Error(t, a.Write(t.Context(), 0, mapped.handle, []byte("NEW"), 0))
		mapped.close()
		time.Sleep(time.Minute)
		a.disk.Heal()
		a.stop()
		a.start()
		a.connect()
		require.Equal(t, []string{"doc"}, a.problemPaths())
		require.NoError(t, a.fs.Remove("undone.txt"))
		require.Empty(t, a.problemPaths())
	})
}

func TestAMoveOutlastsADroppedDeletionOnlyIfThatCameFirst(t *testing.T) {
	for wasTaken, want := range map[bool]tree{true: {}, false: {"finished": "/", "finished/1": "frame"}} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b, doomed := s.join("a"), s.join("b"), "shots"
			a.mkdir("shots")
			a.write("shots/1", "frame")
			settle(a, b)
			a.disconnect()
			a.rename("shots", "finished")
			if time.Sleep(time.Minute); wasTaken {
				a.SetConnected(true)
				request, err := a.NextCommit(t.Context())
				require.NoError(t, err)
				s.commit("a", request)
				a.FinishCommit(request, (*wire.CommitReply)(nil))
				a.SetConnected(false)
				doomed = "finished"
			}
			b.wait()
			b.remove(doomed)
			b.wait()
			s.dropAllHistory()
			a.connect()
			require.Equal(t, want, requireSame(a, b))
		})
	}
}

func TestChangesThatAFailingDiskNeverRecordedAreNamed(t *testing.T) {
	for _, heals := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.play("w deleted;w moved")
			a.wait()
			time.Sleep(time.Minute)
			a.disconnect()
			a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Changes})
			a.remove("deleted")
			a.rename("moved", "final")
			want := []string{"deleted", "final"}
			if heals {
				a.disk.Heal()
				want = nil
			}
			time.Sleep(time.Minute)
			a.kill()
			a.disk.Heal()
			a.start()
			a.connect()
			a.wait()
			require.ElementsMatch(t, want, a.problemPaths())
			require.Equal(t, heals, a.tree()["final"] != "")
		})
	}
}
