package files_test

import (
	"io/fs"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

const lastWhole = "data (last whole revision)"

func peekedAtAndOffline(s *servers) (a, b *member) {
	a, b = midDownload(s)
	a.open("data", os.O_RDONLY).glance().close()
	require.NotContains(s.t, a.names(""), lastWhole)
	a.disconnect()
	return a, b
}

func TestTheLastWholeRevisionCannotBeChangedAndNeverSyncs(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := peekedAtAndOffline(s)
		require.Contains(t, a.problemPaths(), "data")
		_, err := a.tryOpen(lastWhole, os.O_WRONLY)
		require.ErrorIs(t, err, syscall.EROFS)
		require.ErrorIs(t, a.setAttr(lastWhole, files.Change{Size: new(int64)}), syscall.EROFS)
		require.ErrorIs(t, a.setAttr(lastWhole, files.Change{Mode: new(fs.FileMode(0o644))}), syscall.EROFS)
		require.ErrorIs(t, a.tryRename(lastWhole, "kept", 0), syscall.EXDEV)

		reader := a.open(lastWhole, os.O_RDONLY)
		time.Sleep(time.Hour)
		a.connect()
		require.Len(t, requireSame(a, b), 3)
		time.Sleep(time.Hour)
		text, err := reader.readAll()
		require.True(t, text == oldData, err)
		reader.close()
		require.Empty(t, a.Status().Problems)
		require.NoError(t, a.Audit())
	})
}

func TestTheLastWholeRevisionFollowsItsFile(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, _ := peekedAtAndOffline(s)
		a.rename("data", "cut.mov")
		require.ElementsMatch(t, []string{"DONE", "cut.mov", "cut (last whole revision).mov"}, a.names(""))
		require.True(t, a.read("cut (last whole revision).mov") == oldData)
		a.remove("cut.mov")
		require.Equal(t, []string{"DONE"}, a.names(""))
	})
}

func TestTheLastWholeRevisionMakesWay(t *testing.T) {
	for _, deletes := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := peekedAtAndOffline(s)
			if a.write("new", "mine"); deletes {
				a.remove(lastWhole)
				require.NotContains(t, a.names(""), lastWhole)
			}
			a.rename("new", lastWhole)
			require.ElementsMatch(t, []string{"DONE", "data", lastWhole}, a.names(""))
			time.Sleep(time.Hour)
			a.connect()
			require.Equal(t, "mine", requireSame(a, b)[lastWhole])
		})
	}
}
