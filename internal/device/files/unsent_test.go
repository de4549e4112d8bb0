package files_test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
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

func TestALostIndexQuarantinesNoRevisionForWhatElseWasUnsent(t *testing.T) {
	for name, c := range map[string]struct {
		change func(a *member)
		kept   []string
	}{
		"a touch":       {func(a *member) { require.NoError(a.t, a.setAttr("doc", files.Change{Mtime: new(time.Now())})) }, nil},
		"a held edit":   {func(a *member) { a.open("doc", os.O_WRONLY).write("F").sync().die() }, []string{"First"}},
		"a save, held":  {func(a *member) { a.write("doc", "older"); a.open("doc", overwrite).write("half").sync().die() }, []string{"half", "older"}},
		"an older text": {func(a *member) { a.write("doc", "older") }, []string{"older"}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				b.write("doc", "older")
				b.wait()
				rollBack := a.backUpIndex()
				b.write("doc", "first")
				settle(b, a)
				time.Sleep(time.Minute)
				a.disconnect()
				a.connectWithoutUploads()
				a.write("render", noise(1, 6*megabyte))
				c.change(a)
				time.Sleep(100 * time.Millisecond)
				b.write("doc", "second")
				time.Sleep(100 * time.Millisecond)
				a.kill()
				rollBack()
				a.holdUploads = false
				a.comeBack()
				require.Equal(t, "second", a.read("doc"))
				require.ElementsMatch(t, c.kept, slices.DeleteFunc(a.quarantined(), func(kept string) bool { return len(kept) > megabyte }))
			})
		})
	}
}
