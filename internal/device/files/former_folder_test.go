package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestALostFolderIsEvictedOnlyIfNoRestoreTookIt(t *testing.T) {
	for _, restored := range []uint64{0, 1} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.write("plate", noise(1, 4*megabyte))
			a.wait()
			a.disconnect()
			a.SetFolders([]*wire.Grant{{Folder: &wire.Folder{Id: folderID + 1, Name: "live"}, Permission: wire.Permission_WRITE, Restored: restored}})
			time.Sleep(time.Minute)
			freed, err := a.Evict("shared", nil)
			require.Equal(t, restored == 1, err != nil, "after a restore it may be the last copy")
			require.Equal(t, restored == 0, freed == 4*megabyte)
		})
	}
}
