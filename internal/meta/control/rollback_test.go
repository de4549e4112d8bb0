package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func (g *group) rollback() *wire.Rollback {
	overview, err := Overview(g, g.now)
	require.NoError(g.t, err)
	return overview.Alarms.Rollback
}

func TestOneRollbackRaisesOneAlarmHoweverManyDevicesTell(t *testing.T) {
	g := sharedGroup(t)
	tell := func(device string, lost time.Time) {
		g.now = g.now.Add(time.Hour)
		g.apply(&wire.ControlCommand{Rollback: &wire.Rollback{Device: device, LostNs: lost.UnixNano()}})
	}
	lost := g.now
	tell("ana", lost)
	tell("reader", lost.Add(time.Minute))
	g.change(&wire.Change{ClearDevices: []string{"reader"}})
	require.Equal(t, "ana", g.rollback().GetDevice())
	g.change(&wire.Change{ClearDevices: []string{"ana"}})
	tell("frozen", lost)
	require.Nil(t, g.rollback())

	tell("reader", g.now)
	require.Equal(t, "reader", g.rollback().GetDevice())
	g.now = g.now.Add(healthWindow + time.Hour)
	require.Nil(t, g.rollback())
}

func TestADecisionThatWasLostWithNoRestoreShowsARollbackAndYieldsToLaterOnes(t *testing.T) {
	g := sharedGroup(t)
	disks, restore := g.Clone(), g.backUp()
	handBack := func(list *wire.Restrictions) {
		lost, err := Forgotten(g, list, "ana")
		require.NoError(t, err)
		g.apply(&wire.ControlCommand{Reimpose: lost})
	}
	g.grant("removed", wire.Permission_NONE)
	first := g.keptBy("ana")
	for range 10 {
		g.grant("reader", wire.Permission_WRITE)
		g.grant("reader", wire.Permission_READ)
	}
	second := g.keptBy("ana")

	restore()
	handBack(second)
	require.Nil(t, g.rollback())

	g.Memory = disks
	handBack(first)
	require.Empty(t, g.access("removed").Grants)
	require.Equal(t, "ana", g.rollback().GetDevice())
	g.grant("reader", wire.Permission_WRITE)
	handBack(second)
	require.Equal(t, wire.Permission_WRITE, g.permission("reader"))
}
