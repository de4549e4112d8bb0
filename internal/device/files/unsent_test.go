package files_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (m *member) undone() (paths []string) {
	for _, problem := range m.Status().Problems {
		if strings.Contains(problem.Message, "so it is undone") {
			paths = append(paths, strings.TrimPrefix(problem.Path, "shared/"))
		}
	}
	return paths
}

func TestAnUnsentEditIsReportedWhenTheIndexAndDraftsArePutBack(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", noise(1, megabyte))
		rollBack := a.queueInBackup(func() {})
		a.open("doc", os.O_WRONLY).write("new").sync().close()
		a.kill()
		rollBack()
		a.comeBack()
		require.Equal(t, []string{"doc"}, a.undone())
	})
}

func TestAMoveJustBeforeTheIndexIsLostIsReported(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("old", "work")
		a.wait()
		a.disconnect()
		a.rename("old", "new")
		a.kill()
		require.NoError(t, a.disk.Destroy("index"))
		a.comeBack()
		require.Equal(t, []string{"new"}, a.undone())
	})
}

func TestAWholeStateThatIsPutBackNamesWhatItNeverSent(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.play("w edited;w moved;w deleted;w sent")
		a.wait()
		a.disconnect()
		a.write("in the backup", "1")
		time.Sleep(time.Minute)
		backup := a.backUp()
		a.write("sent", "2")
		connectInTurn(a)
		a.disconnect()
		a.open("edited", os.O_WRONLY).write("2").close()
		a.rename("moved", "there")
		a.remove("deleted")
		a.write("new", "2")
		a.write("brief", "2")
		a.remove("brief")
		a.stop()
		a.start() // A restart between loses no note, and reports none.
		require.Empty(t, a.undone())
		a.stop()
		require.NoError(t, a.disk.Restore(backup))
		a.start()
		require.ElementsMatch(t, []string{"edited", "there", "deleted", "new"}, a.undone())

		require.NoError(t, a.fs.Remove("undone.txt"))
		a.kill()
		a.comeBack()
		require.Empty(t, a.undone())
	})
}
