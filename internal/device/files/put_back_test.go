package files_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
		a.boots++
		rollBack()
		a.comeBack()
		require.Equal(t, old, a.read("doc"))
		require.Regexp(t, "shared/doc it was saved.*may be undone", fmt.Sprint(a.Status().Problems))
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
		require.ElementsMatch(t, []string{unread, "mine"}, contents(requireSame(a)))
	})
}

func TestAnEditorReplacesItsOwnDevicesQueuedSaveAfterAPlainRestart(t *testing.T) {
	for _, end := range []func(*member){(*member).kill, (*member).stop} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, editor := s.join("a"), newEditor()
			a.write("doc", "first")
			a.wait()
			a.as(editor).read("doc")
			a.disconnect()
			a.write("doc", unread)
			time.Sleep(time.Minute)
			end(a)
			a.comeBack()
			a.as(editor).write("doc", "mine")
			require.Equal(t, tree{"doc": "mine"}, requireSame(a))
		})
	}
}
