package files_test

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
	"vouch/internal/wire"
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

func TestADeletionOutlastsARestoreThatLeftNothingToSendAndThenANewerOne(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		older := s.disaster(a)
		a.write("brief", "work")
		newer := s.disaster(a)
		a.remove("brief")
		a.wait()
		for _, strike := range []func(){older, newer} {
			strike()
			connectInTurn(a)
		}
		var fault error
		if len(a.tree()) > 0 {
			fault = errors.New("the deleted file is back")
		}
		known.Fails(t, "is back", fault)
	})
}

func TestADirectoryThatWasPublishedByARenameIsSentAgainAfterItsContents(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		strike := s.disaster(a)
		a.mkdir("partial")
		a.write("partial/frames", "all")
		a.wait()
		a.rename("partial", "shot")
		a.wait()
		strike()
		connectInTurn(a)
		var fault error
		if story := s.story(); slices.Index(story, "shot/") < slices.Index(story, "frames=all") {
			fault = errors.New("the directory showed first")
		}
		known.Fails(t, "showed first", fault)
	})
}

func TestAnEditThatWaitsToBeSentAgainFollowsANewerBackup(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "first")
		older := s.disaster(a)
		a.write("doc", "second")
		newer := s.disaster(a)
		a.write("doc", "third")
		a.wait()
		older()
		s.defers.Store(&wire.Deferral{Reason: wire.Frozen})
		a.connect()
		time.Sleep(time.Minute)
		newer()
		s.defers.Store(nil)
		connectInTurn(a)
		require.Contains(t, contents(a.tree()), "third")
		var fault error
		if a.read("doc") != "third" {
			fault = errors.New("it is a conflict copy")
		}
		known.Fails(t, "a conflict copy", fault)
	})
}
