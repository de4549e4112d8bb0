package control

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestTheOverviewCostsNoMoreForLongListsOfHeldFiles(t *testing.T) {
	g := newGroup(t)
	g.change(&wire.Change{AddDevices: []*wire.Device{device("dev1")}})
	cost := func(files uint32) float64 {
		list := &wire.HeldFiles{Device: "dev1", Count: files}
		for i := range files {
			list.Files = append(list.Files, &wire.HeldFile{Path: fmt.Append(nil, "shared/", i)})
		}
		g.apply(&wire.ControlCommand{Held: list})
		return testing.AllocsPerRun(10, func() {
			overview, err := Overview(g, g.now)
			require.NoError(t, err)
			require.Equal(t, files, overview.Alarms.Held[0].Count)
		})
	}
	require.Less(t, cost(wire.MaxHeldFiles), cost(1)+wire.MaxHeldFiles/2)
}
