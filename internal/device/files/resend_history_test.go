package files_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestARestoreIsNoticedThoughAnOpGetsItsOldPosition(t *testing.T) {
	for _, announced := range []bool{true, false} { // Servers that were recovered or rolled back say nothing of it.
		inBubble(t, func(t *testing.T, s *servers) {
			ben, cyd := s.join("ben"), s.join("cyd")
			strike := s.disaster(ben, cyd)
			ben.disconnect()
			cyd.write("cyd", "acknowledged")
			cyd.wait()
			unanswered := &wire.CommitRequest{Ops: []*wire.Op{{
				Id: []byte("sixteen byte id."), File: 77, Kind: wire.Kind_DIRECTORY, Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte("d")}, Attributes: &wire.Attributes{Mode: 0o755},
			}}}
			position := s.commit("ana", unanswered).Outcomes[0].Seq
			cyd.wait()
			if strike(); !announced {
				s.restored = 0
			}

			ben.write("ben", "since the restore")
			connectInTurn(ben)
			require.Equal(t, position, s.commit("ana", unanswered).Outcomes[0].Seq)
			connectInTurn(cyd)
			require.Subset(t, requireSame(cyd, ben), tree{"cyd": "acknowledged", "ben": "since the restore"})
		})
	}
}

func TestAMoveThatIsSentAgainShowsTheContentThatItLandedOn(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana, ben, cyd := s.join("ana"), s.join("ben"), s.join("cyd")
		ana.write("a", "old")
		strike := s.disaster(ana, ben, cyd)
		ben.disconnect()
		ana.write("a", "lost")
		ana.wait()
		first := s.revisions()[0]
		unanswered := &wire.CommitRequest{Ops: []*wire.Op{{
			Id: []byte("sixteen byte id."), Verb: wire.Op_MOVE, File: first.File, Parent: first.Id, Kind: first.Kind, Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte("b")},
		}}}
		revision := s.commit("dan", unanswered).Outcomes[0].Revision
		cyd.wait()
		strike()

		ben.write("a", "since the restore")
		connectInTurn(ben)
		require.Equal(t, revision, s.commit("dan", unanswered).Outcomes[0].Revision)
		connectInTurn(cyd)
		require.Equal(t, tree{"b": "since the restore"}, requireSame(cyd, ben))
		require.Equal(t, tree{"b": "lost"}, cyd.keptAside())
	})
}

func TestLostWorkIsSentAgainThoughThePositionHasExpired(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana, ben, gone := s.join("ana"), s.join("ben"), s.join("gone")
		ben.write("notes", "0")
		strike := s.disaster(ana, ben, gone)
		ben.disconnect()
		ana.write("chapter", "hers")
		gone.write("sketch", "a colleague's")
		settle(ana, gone)
		strike()

		connectInTurn(ben)
		for i := range 6 {
			ben.write("notes", fmt.Sprint(i+1))
			ben.wait()
		}
		s.ageHistory()
		connectInTurn(ana)
		require.Equal(t, tree{"notes": "6", "chapter": "hers"}, requireSame(ana, ben))
		require.Equal(t, "a colleague's", ana.keptAside()["sketch"])
	})
}

func TestOlderWorkThatIsSentAgainDoesNotUndoAColleaguesRevert(t *testing.T) {
	for _, reverterFirst := range []bool{true, false} {
		inBubble(t, func(t *testing.T, s *servers) {
			ana, ben := s.join("ana"), s.join("ben")
			ben.write("edited", "good")
			strike := s.disaster(ana, ben)
			ana.write("edited", "spoilt")
			settle(ana, ben)
			ana.disconnect()
			require.Equal(t, "spoilt", ben.read("edited"))
			ben.write("edited", "good")
			ben.wait()

			want := tree{"edited": "good", "edited (conflict from ana": "spoilt"}
			if strike(); reverterFirst {
				connectInTurn(ben, ana)
			} else {
				connectInTurn(ana, ben)
				want = tree{"edited": "good"}
			}
			require.Equal(t, want, withoutDates(requireSame(ana, ben)))
		})
	}
}

func TestARestoreOfANewerBackupLetsNobodyOverwriteWhatOnlyThatHas(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana, ben := s.join("ana"), s.join("ben")
		ben.write("edited", "base")
		ben.write("deleted", "base")
		restoreOlder := s.disaster(ana, ben)
		ana.disconnect()
		ben.write("edited", "ben's")
		ben.write("deleted", "ben's")
		restoreNewer := s.disaster(ben)
		ben.disconnect()
		restoreOlder()

		for i := range 3 {
			ana.mkdir(fmt.Sprint(i))
		}
		ana.write("edited", "ana's")
		ana.remove("deleted")
		connectInTurn(ana)
		ana.disconnect()
		restoreNewer()
		connectInTurn(ana, ben)
		require.Subset(t, withoutDates(requireSame(ana, ben)), tree{"edited": "ben's", "deleted": "ben's", "edited (conflict from ana": "ana's"})
	})
}

func TestTheOnlyCopyIsNeverCalledNeedless(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana, ben := s.join("ana"), s.join("ben")
		strike := s.disaster(ana, ben)
		ana.write("hers", "the only copy")
		settle(ana, ben)
		strike()
		connectInTurn(ben, ana)
		ben.wait()
		require.Contains(t, ben.Status().Problems[0].Message, "not needed")
		strike()
		connectInTurn(ben)
		for _, problem := range ben.Status().Problems {
			require.NotContains(t, problem.Message, "not needed")
		}
	})
}

func TestAFolderThatIsGrantedAfterARebuildKeepsWhatWasOnTheDisk(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana := s.join("ana")
		strike := s.disaster(ana)
		ana.write("hers", "the only copy")
		ana.wait()
		strike()
		ana.loseIndex()
		ana.start()
		ana.SetFolders(nil)
		ana.SetConnected(true)
		ana.wait()
		connectInTurn(ana)
		require.Equal(t, tree{"hers": "the only copy"}, ana.keptAside())
	})
}

func TestAnEditOfAFileOnDemandIsSentAgain(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana, ben := s.join("ana"), s.join("ben")
		ben.write("large", largeBefore)
		strike := s.disaster(ana, ben)
		ben.disconnect()
		_, err := ana.Evict(ana.full("large"), nil)
		require.NoError(t, err)
		ana.open("large", os.O_WRONLY).write("patch").close()
		ana.wait()
		require.False(t, ana.isWhole("large"))
		strike()
		connectInTurn(ana, ben)
		require.Equal(t, brief(tree{"large": "patch" + largeBefore[5:]}), brief(ben.tree()))
	})
}
