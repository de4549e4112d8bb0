package files_test

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestAnUnsentEditIsReportedWhenTheStateIsPutBackAfterTheMachineRestarts(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		old := noise(1, megabyte)
		a.write("doc", old)
		rollBack := a.queueInBackup(func() {})
		a.open("doc", os.O_WRONLY).write("new").sync().close()
		a.kill()
		require.NoError(t, a.outside.Destroy("."))
		rollBack()
		a.comeBack()
		var fault error
		if a.read("doc") == old && len(a.quarantined())+len(a.Status().Problems) == 0 {
			fault = errors.New("it was dropped without a word")
		}
		known.Fails(t, "without a word", fault)
	})
}

func TestAnEditorReplacesNoUnreadSaveThatAnOldDiskBringsBack(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, editor := s.join("a"), newEditor()
		a.write("doc", "first")
		a.wait()
		a.as(editor).read("doc")
		a.disconnect()
		a.write("doc", unread)
		time.Sleep(time.Minute)
		backup := a.backUp()
		a.connect()
		a.wait()
		a.kill()
		require.NoError(t, a.disk.Restore(backup))
		a.comeBack()
		a.as(editor).write("doc", "mine")
		var fault error
		if a.wait(); !slices.Contains(contents(a.tree()), unread) {
			fault = errors.New("the save was overwritten")
		}
		known.Fails(t, "was overwritten", fault)
	})
}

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
