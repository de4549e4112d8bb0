package files_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

func TestARestoreQuarantinesNothingThatItsAuthorSendsAgain(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		author, reader := s.join("a"), s.join("b")
		author.write("doc", "old")
		strike := s.disaster(author, reader)
		author.write("doc", "new")
		settle(author, reader)
		strike()
		connectInTurn(reader, author)
		require.Equal(t, tree{"doc": "new"}, requireSame(author, reader))
		var fault error
		if slices.Contains(reader.quarantined(), "new") {
			fault = errors.New("a needless copy is in quarantine")
		}
		known.Fails(t, "a needless copy", fault)
	})
}

func TestADeviceWorksOfflineAfterLosingItsIndex(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "work")
		a.wait()
		time.Sleep(time.Minute)
		a.loseIndex()
		a.start()
		_, err := a.tryRead("doc")
		known.Fails(t, "input/output error", err)
	})
}

func TestAnAuthorWhoMissedARewindSendsNothingAgainThatItUndid(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, away := s.join("a"), s.join("away")
		a.write("doc", "good")
		strike, moment := s.disaster(a, away), time.Now()
		time.Sleep(time.Hour)
		away.write("doc", away.read("doc")+", scrambled")
		away.wait()
		away.disconnect()
		s.rewindAsAdministrator(t, moment, wire.ID{1})
		a.wait()
		strike()
		connectInTurn(a, away)
		var fault error
		if requireSame(a, away)["doc"] != "good" {
			fault = errors.New("the harm is back")
		}
		known.Fails(t, "is back", fault)
	})
}

func TestADeletionOfAFileThatARestoreLackedOutlastsANewerOne(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		older := s.disaster(a)
		a.write("doc", "work")
		newer := s.disaster(a)
		older()
		a.play("rm doc;s")
		connectInTurn(a)
		newer()
		connectInTurn(a)
		var fault error
		if len(a.tree()) > 0 {
			fault = errors.New("the deleted file is back")
		}
		known.Fails(t, "is back", fault)
	})
}
