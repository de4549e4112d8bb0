package device

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/store/quarantine"
)

func TestWaitNamesOnlyWorkThatWasSetAsideMeanwhile(t *testing.T) {
	items := []quarantine.Item{
		{ID: "1", Path: "earlier", Reason: "lost: the servers refused it"},
		{ID: "2", Path: "repaired", Reason: "rot: it changed on the disk"},
		{ID: "3", Path: "save", Reason: "lost: the servers refused it"},
	}
	named := workSetAside(items[:1], items)
	require.Len(t, named, 1)
	require.Equal(t, "save", named[0].Path)
}
