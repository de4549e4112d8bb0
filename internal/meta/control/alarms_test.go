package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func (g *group) massChange(name string, first time.Time) {
	g.apply(&wire.ControlCommand{MassChanges: &wire.MassChanges{Devices: []*wire.MassChange{{Device: name, Folders: []*wire.Activity{
		{Folder: kv.LastNumber(kv.Get(g, named(folderTag, "art"))), Changed: 1000, FirstTimeNs: first.UnixNano(), LastTimeNs: first.UnixNano()},
	}}}}})
}

// alarms returns how many devices are sick, have lost work, and have a mass change.
func (g *group) alarms() []uint64 {
	overview, err := Overview(g, g.now)
	require.NoError(g.t, err)
	return []uint64{overview.Sick, overview.Alarms.Losing, overview.Alarms.Changing}
}

func (g *group) onlyRecord() *wire.DeviceRecord {
	list, err := Devices(g, &wire.ListRequest{}, g.now)
	require.NoError(g.t, err)
	return list.Records[0]
}

func alarmed(t *testing.T) *group {
	g := newGroup(t)
	g.change(&wire.Change{CreateFolders: []string{"art"}, AddDevices: []*wire.Device{device("a")}})
	for i := range sickIncidents {
		g.apply(&wire.ControlCommand{Incidents: &wire.IncidentReport{Incidents: []*wire.Incident{{Id: fmt.Append(nil, i), Device: "a", Repaired: i > 0}}}})
	}
	g.massChange("a", g.now)
	g.massChange("an administrator", g.now)
	require.Equal(t, []uint64{1, 1, 1}, g.alarms())
	require.Equal(t, "art", g.onlyRecord().MassChange.Folders[0].FolderName)
	return g
}

func TestWhatEndsAnAlarm(t *testing.T) {
	for name, c := range map[string]struct {
		do   func(*group)
		left []uint64
	}{
		"a day":    {func(g *group) { g.now = g.now.Add(24 * time.Hour) }, []uint64{1, 1, 1}},
		"a week":   {func(g *group) { g.now = g.now.Add(healthWindow + 1) }, []uint64{0, 0, 0}},
		"revoking": {func(g *group) { g.change(&wire.Change{RevokeDevices: []string{"a"}}) }, []uint64{0, 0, 1}},
		"clearing": {func(g *group) { g.change(&wire.Change{ClearDevices: []string{"a"}}) }, []uint64{0, 0, 0}},
		"a refused clearing": {func(g *group) {
			require.Equal(t, rpc.NotFound, rpc.CodeOf(g.change(&wire.Change{ClearDevices: []string{"a", "typo"}}).Refusal))
		}, []uint64{1, 1, 1}},
	} {
		g := alarmed(t)
		c.do(g)
		require.Equal(t, c.left, g.alarms(), name)
		record := g.onlyRecord()
		require.Equal(t, []bool{c.left[0] > 0, c.left[2] > 0}, []bool{record.Health.GetSick(), record.MassChange != nil}, name)
	}
}

func TestAClearedAlarmReturnsOnlyForNews(t *testing.T) {
	g := alarmed(t)
	first := g.now
	g.now = g.now.Add(-time.Minute) // This group's clock is behind the shard's.
	g.change(&wire.Change{ClearDevices: []string{"a"}})
	g.massChange("a", first)
	require.Equal(t, []uint64{0, 0, 0}, g.alarms())
	g.massChange("a", first.Add(time.Second))
	require.Equal(t, []uint64{0, 0, 1}, g.alarms())
	incidents, err := Incidents(g, &wire.ListRequest{Device: "a"})
	require.NoError(t, err)
	require.Len(t, incidents.Incidents, sickIncidents)
}

func TestOnlyTheLatestSightingIsKept(t *testing.T) {
	g := alarmed(t)
	now := g.now.UnixNano()
	g.apply(&wire.ControlCommand{Sightings: &wire.Sightings{Sightings: []*wire.Sighting{
		{Device: "a", Build: "new", TimeNs: now + 1e12}, {Device: "a", Build: "old", TimeNs: now - 1}, {Device: "stranger", TimeNs: now},
	}}})
	require.True(t, g.onlyRecord().Sighting.EqualVT(&wire.Sighting{Build: "new", TimeNs: now}))
	g.change(&wire.Change{RevokeDevices: []string{"a"}})
	g.change(&wire.Change{AddDevices: []*wire.Device{device("a")}})
	require.Nil(t, g.onlyRecord().Sighting)
}

func BenchmarkOverviewOfAFleetThatIsAllSick(b *testing.B) {
	state, now := kv.NewMemory(), time.Now()
	for i := range 120_000 {
		name := fmt.Sprintf("device%06d", i)
		kv.Save(state, named(deviceTag, name), device(name))
	}
	for i := range 120_000 {
		name := fmt.Sprintf("device%06d", i)
		kv.Save(state, named(healthTag, name), &wire.DeviceHealth{Device: name, Incidents: uint64(3 + i%50), Sick: true, LastTimeNs: now.UnixNano()})
	}
	for b.Loop() {
		_, err := Overview(state, now)
		require.NoError(b, err)
	}
}
