package control

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

type group struct {
	*kv.Memory
	t   *testing.T
	now time.Time
	ids int
}

func metaServer(n int, zone string) *wire.Server {
	return &wire.Server{Name: fmt.Sprint("meta", n), Role: "meta", Address: fmt.Sprintf("127.0.0.1:%d", n), Zone: zone}
}

func newGroup(t *testing.T) *group {
	g := &group{Memory: kv.NewMemory(), t: t, now: time.Now()}
	m, err := Found([]*wire.Server{metaServer(1, "a"), metaServer(2, "b"), metaServer(3, "c")}, 4)
	require.NoError(t, err)
	g.apply(&wire.ControlCommand{Found: m})
	return g
}

func (g *group) apply(command *wire.ControlCommand) *Result {
	command.Format, command.TimeNs, command.Actor = formats.Control, g.now.UnixNano(), "root"
	result, err := Apply(g, command)
	require.NoError(g.t, err)
	return result
}

func (g *group) change(change *wire.Change) *Result {
	if g.ids++; change.Id == nil {
		change.Id = fmt.Append(nil, g.ids)
	}
	return g.apply(&wire.ControlCommand{Change: change})
}

func (g *group) dump() map[string]string {
	all := map[string]string{}
	kv.Scan(g, kv.Key{0}, kv.Key{0xff}, func(key, value []byte) bool {
		all[string(key)] = string(value)
		return true
	})
	return all
}

func device(name string) *wire.Device { return &wire.Device{Name: name, PublicKey: make([]byte, 32)} }

func TestARefusedChangeLeavesNothingBehind(t *testing.T) {
	g := newGroup(t)
	require.NoError(t, g.change(&wire.Change{CreateFolders: []string{"taken"}, AddDevices: []*wire.Device{device("dev1")}}).Refusal)
	before := g.dump()
	for want, change := range map[string]*wire.Change{
		"already exists":       {CreateFolders: []string{"taken"}},
		"not a usable name":    {CreateFolders: []string{".."}},
		"control characters":   {CreateFolders: []string{"a\nb"}},
		"already enrolled":     {AddDevices: []*wire.Device{device("dev1")}},
		"letters, digits":      {AddDevices: []*wire.Device{device("a/b")}},
		"either a token's key": {AddDevices: []*wire.Device{{Name: "dev2"}}},
		"no folder":            {Memberships: []*wire.Membership{{Folder: "typo", Device: "dev1"}}},
		"unknown permission":   {Memberships: []*wire.Membership{{Folder: "taken", Device: "dev1", Permission: 9}}},
		"no device":            {RevokeDevices: []string{"typo"}},
		"no server":            {RemoveServers: []string{"typo"}},
		"add one first":        {RemoveServers: []string{"meta1"}},
		"has the address":      {PutServers: []*wire.Server{{Name: "block1", Role: "block", Address: "127.0.0.1:1"}}},
		"already a meta":       {PutServers: []*wire.Server{{Name: "meta1", Role: "block", Address: "127.0.0.1:1"}}},
		"over the limit":       {RevokeDevices: make([]string, wire.MaxChangeItems)},
	} {
		change.CreateFolders = append([]string{"fine"}, change.CreateFolders...)
		require.ErrorContains(t, g.change(change).Refusal, want)
		require.Equal(t, before, g.dump(), want)
	}
}

func TestARetriedChangeIsNotAppliedAgain(t *testing.T) {
	g := newGroup(t)
	grant := &wire.Change{
		CreateFolders: []string{"shared"}, AddDevices: []*wire.Device{device("dev1")},
		Memberships: []*wire.Membership{{Folder: "shared", Device: "dev1", Permission: wire.Permission_WRITE}},
	}
	first := g.change(grant)
	g.change(&wire.Change{Memberships: []*wire.Membership{{Folder: "shared", Device: "dev1"}}})
	require.True(t, first.Reply.EqualVT(g.change(grant).Reply))
	access, err := Access(g, &wire.AccessRequest{Device: "dev1"})
	require.NoError(t, err)
	require.Empty(t, access.Grants)
	audit, err := Audit(g, &wire.ListRequest{Limit: 2})
	require.NoError(t, err)
	require.Equal(t, []string{`give dev1 no access to "shared"`}, audit.Entries[0].Actions)
	require.Len(t, audit.Entries[1].Actions, 3)
	audit, err = Audit(g, &wire.ListRequest{Page: audit.NextPage})
	require.NoError(t, err)
	require.Len(t, audit.Entries, 1)
}

func TestACopyOfANoteIsNotLogged(t *testing.T) {
	g := newGroup(t)
	for range 2 {
		g.apply(&wire.ControlCommand{Note: &wire.AuditNote{Action: "rewind", Id: []byte("once")}})
	}
	audit, err := Audit(g, &wire.ListRequest{})
	require.NoError(t, err)
	require.Equal(t, []string{"rewind"}, audit.Entries[0].Actions)
	require.NotEqual(t, []string{"rewind"}, audit.Entries[1].Actions)
}

func TestABulkChangeIsSplitAndListedInPages(t *testing.T) {
	g := newGroup(t)
	const devices = wire.MaxChangeItems/2 + 500
	change := &wire.Change{Id: []byte("bulk"), CreateFolders: []string{"all"}}
	for i := range devices {
		name := fmt.Sprintf("dev%05d", i)
		change.AddDevices = append(change.AddDevices, device(name))
		change.Memberships = append(change.Memberships, &wire.Membership{Folder: "all", Device: name, Permission: wire.Permission_READ})
	}
	for _, part := range change.Split() {
		require.NoError(t, g.change(part).Refusal)
	}
	members := 0
	for request := (&wire.ListRequest{Folder: "all"}); members == 0 || request.Page != nil; {
		page, err := Members(g, request)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("dev%05d", members), page.Members[0].Device)
		members, request.Page = members+len(page.Members), page.NextPage
	}
	require.Equal(t, devices, members)
	some, err := Devices(g, &wire.ListRequest{Prefix: "dev0001"}, g.now)
	require.NoError(t, err)
	require.Len(t, some.Devices, 10)
	heard, err := Changes(g, &wire.WatchRequest{AfterVersion: 1, MapVersion: 1})
	require.NoError(t, err)
	require.Len(t, heard.ChangedDevices, devices)
	heard, err = Changes(g, &wire.WatchRequest{AfterVersion: 99})
	require.NoError(t, err)
	require.True(t, heard.EverythingChanged, "the watcher comes from another history")
	_, err = Members(g, &wire.ListRequest{Folder: "typo"})
	require.Equal(t, rpc.NotFound, rpc.CodeOf(err))
}

func TestIncidentsRankDevicesAndAreBounded(t *testing.T) {
	g := newGroup(t)
	g.change(&wire.Change{AddDevices: []*wire.Device{device("fine"), device("sick")}})
	report := func(name string, from, to int, repaired bool) {
		var incidents []*wire.Incident
		for i := from; i < to; i++ {
			incidents = append(incidents, &wire.Incident{Id: fmt.Append(nil, i), Device: name, Repaired: repaired})
		}
		g.apply(&wire.ControlCommand{Incidents: &wire.IncidentReport{Incidents: incidents}})
	}
	report("fine", 0, 1, false)
	report("fine", 0, 1, true)
	report("fine", 0, 1, true)
	report("sick", 0, 900, false)
	report("sick", 800, 1200, false)
	overview, err := Overview(g, g.now)
	require.NoError(t, err)
	require.True(t, overview.Totals.EqualVT(&wire.Totals{Devices: 2, Enrolled: 2, Incidents: 1201, Repaired: 1}), overview.Totals)
	require.Equal(t, []any{"sick", true, "fine", false}, []any{overview.Damaged[0].Device, overview.Damaged[0].Sick, overview.Damaged[1].Device, overview.Damaged[1].Sick})

	own, err := Incidents(g, &wire.ListRequest{Device: "sick"})
	require.NoError(t, err)
	require.Equal(t, "1199", string(own.Incidents[0].Id))
	require.Nil(t, own.NextPage)
	all, err := Incidents(g, &wire.ListRequest{})
	require.NoError(t, err)
	rest, err := Incidents(g, &wire.ListRequest{Page: all.NextPage})
	require.NoError(t, err)
	require.Equal(t, "fine", rest.Incidents[0].Device)

	overview, err = Overview(g, g.now.Add(2*healthWindow))
	require.NoError(t, err)
	require.Empty(t, overview.Damaged)
}

func TestGroupsSpreadOverZonesAndMoveLittle(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		servers := []*wire.Server{metaServer(0, "z0"), metaServer(1, "z1"), metaServer(2, "z2")}
		m, err := Found(servers, DefaultShards)
		require.NoError(t, err)
		groups := m.Groups
		for n := 3; n < 15; n++ {
			changed := metaServer(n, fmt.Sprint("z", random.IntN(3)))
			if random.IntN(3) == 0 && len(servers) > 3 {
				changed = servers[3]
				servers = slices.Delete(servers, 3, 4)
			} else {
				servers = append(servers, changed)
			}
			next, err := Assign(servers, groups, 3, formats.Control)
			require.NoError(t, err)
			zones, load, moves, involved := activeZones(servers), map[string]map[string]int{}, 0, 0
			for name, zone := range zones {
				if load[zone] == nil {
					load[zone] = map[string]int{}
				}
				load[zone][name] = 0
			}
			for i, g := range next {
				used := map[string]bool{}
				for _, name := range g.Servers {
					used[zones[name]] = true
					load[zones[name]][name]++
					if !slices.Contains(groups[i].Servers, name) {
						moves++
					}
				}
				if slices.Contains(g.Servers, changed.Name) || slices.Contains(groups[i].Servers, changed.Name) {
					involved++
				}
				require.Len(t, used, 3)
			}
			for _, zone := range load {
				counts := slices.Sorted(maps.Values(zone))
				require.LessOrEqual(t, counts[len(counts)-1]-counts[0], 1)
			}
			require.LessOrEqual(t, moves, involved+2)
			groups = next
		}
	}
}
