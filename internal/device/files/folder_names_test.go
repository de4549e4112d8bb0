package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAFolderThatComesBackTakesItsNameAgain(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("f", "kept")
		a.wait()
		a.disconnect()
		a.SetFolders([]*wire.Grant{{Folder: &wire.Folder{Id: folderID + 1, Name: "shared"}, Permission: wire.Permission_WRITE}})
		time.Sleep(time.Minute)
		a.connect()
		require.Equal(t, "shared", a.Subscriptions()[0].Name)
		require.Equal(t, tree{"f": "kept"}, requireSame(a))
		require.Empty(t, a.keptAside())
	})
}
