package health

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// The positions of the answers in well.
const (
	meta = iota
	block
	gateway
	otherGateway
)

var errDown = errors.New("connection refused")

func well() Facts {
	return Facts{
		Map:   &wire.ClusterMap{Trust: &wire.Trust{Closed: true}, Groups: []*wire.Group{{Id: 0}}, Servers: []*wire.Server{{Name: "m"}, {Name: "n"}, {Name: "o"}}},
		Fleet: &wire.Overview{Totals: &wire.Totals{Enrolled: 9}, Alarms: &wire.Alarms{Stored: true, Holding: new(uint64(0))}},
		Room:  Room{Usage: &wire.UsageReply{}, Names: map[uint64]string{7: "scratch"}},
		Answers: []Answer{
			{Server: &wire.Server{Name: "m", Role: "meta"}, Meta: &wire.MetaStatus{Server: "m", Groups: []*wire.GroupStatus{{Leader: "m", Voters: []string{"m", "n", "o"}}}}},
			{Server: &wire.Server{Name: "b", Role: "block"}, Block: &wire.BlockStatusReply{}},
			{Server: &wire.Server{Name: "g", Role: "gateway"}, Gateway: &wire.GatewayStats{ConnectedDevices: 2, LagKnownDevices: 2, HeldKnownDevices: 2}},
			{Server: &wire.Server{Name: "h", Role: "gateway"}, Gateway: &wire.GatewayStats{ConnectedDevices: 3, LagKnownDevices: 3, HeldKnownDevices: 3}},
			{Server: &wire.Server{Name: "c", Role: "block"}, Block: &wire.BlockStatusReply{}},
			{Server: &wire.Server{Name: "d", Role: "block"}, Block: &wire.BlockStatusReply{}},
			{Server: &wire.Server{Name: "e", Role: "block"}, Block: &wire.BlockStatusReply{}},
		},
	}
}

func (f *Facts) down(server int) {
	f.Answers[server] = Answer{Server: f.Answers[server].Server, Err: errDown}
}

func TestJudge(t *testing.T) {
	type counts map[Kind]string // Those that are not exactly zero.
	began := time.Date(2027, 1, 5, 9, 0, 0, 0, time.UTC).UnixNano()
	for name, c := range map[string]struct {
		change func(*Facts)
		counts counts
		says   []string // Part of each problem.
		doubts int
	}{
		"all is well, with devices offline": {change: func(*Facts) {}},
		"a server drains":                   {change: func(f *Facts) { f.Answers[block].Server.State = wire.Server_DRAINING }},
		"damage that was repaired once": {change: func(f *Facts) {
			f.Fleet.Damaged = []*wire.DeviceHealth{{Device: "a", Incidents: 1, Repaired: 1}}
		}},
		"a mass change that was cleared, and is still counted": {change: func(f *Facts) { f.Activity = []*wire.Activity{{Device: "a", Changed: 5000}} }},
		"a sick device": {func(f *Facts) {
			f.Fleet.Sick, f.Fleet.Damaged = 1, []*wire.DeviceHealth{{Device: "a", Incidents: 30, Repaired: 30, Sick: true}, {Device: "b", Incidents: 1, Repaired: 1}}
		}, counts{Sick: "1"}, []string{"a is sick: it has found damage 30 times"}, 0},
		"one lost save": {func(f *Facts) {
			f.Fleet.Alarms.Losing, f.Fleet.Alarms.Lost = 1, []*wire.DeviceHealth{{Device: "a", Incidents: 2, Repaired: 1}}
		}, counts{LostSaves: "1"}, []string{"a has lost work that no server had, in 1 file"}, 0},
		"a mass change": {func(f *Facts) {
			f.Fleet.Alarms.Changing, f.Fleet.Alarms.MassChanges = 1, []*wire.MassChange{{Device: "a", Folders: []*wire.Activity{
				{FolderName: "art\n", Changed: 900, BeganNs: began + 1e9}, {Changed: 50, Deleted: 70, BeganNs: began},
			}}}
		}, counts{MassChanges: "1"}, []string{`a changed 950 files and deleted 70 in "art\n" and 1 other folder, beginning at 2027-01-05 09:00:00 UTC`}, 0},
		"a device is braked in two folders, and another's stop was cleared": {func(f *Facts) {
			f.Stops.List = []*wire.Brake{{Device: "a", FolderName: "art", BeganNs: began, Scrambled: 70, ForScrambling: true}, {Device: "a"}, {Device: "b", Cleared: true}}
		}, counts{Braked: "1"}, []string{`scrambled content. That began at 2027-01-05 09:00:00 UTC, and 70 got through. Other folders in which it is stopped: 1`}, 0},
		"a shard does not say whom it has stopped": {func(f *Facts) { f.Stops.Missing = 1 }, counts{Braked: "unknown", Unanswered: "1"}, []string{"did not say whom"}, 0},
		"two stopped devices are revoked, and the harm of one is undone": {func(f *Facts) {
			f.Stops.List = []*wire.Brake{
				{Device: "a", State: wire.Brake_DISCARDING, Revoked: true, ShutOut: true, Destroyed: 9, Harmed: &wire.Harmed{Files: 4}},
				{Device: "b", State: wire.Brake_STOPPED, Revoked: true, ShutOut: true, Destroyed: 9, Harmed: &wire.Harmed{}},
			}
		}, counts{Braked: "1"}, []string{"the 4 changes that got through have not been undone"}, 0},
		"a device holds files": {func(f *Facts) {
			f.Fleet.Alarms.Holding, f.Fleet.Alarms.Held = new(uint64(1)), []*wire.HeldFiles{{Device: "a", Count: 2, SinceNs: began, Files: []*wire.HeldFile{{Path: []byte("art/1\n")}}}}
		}, counts{Holding: "1"}, []string{`a holds 2 files that no server has, since 2027-01-05 09:00:00 UTC: "art/1\n" and more`}, 0},
		"the servers cannot store held files yet": {func(f *Facts) { f.Fleet.Alarms.Holding = nil }, counts{Holding: "unknown"}, nil, 1},
		"a device is frozen": {func(f *Facts) {
			f.Fleet.Alarms.FrozenCount, f.Fleet.Alarms.Frozen = 1, []string{"a"}
		}, counts{Frozen: "1"}, []string{"a is frozen"}, 0},
		"devices behind, some not listed": {func(f *Facts) {
			g := f.Answers[gateway].Gateway
			g.BehindDevices, g.Behind = 2, []*wire.ConnectedDevice{{Device: "a", BehindMs: 40_000, LackingFiles: 1}}
		}, counts{Behind: "2"}, []string{"a is 40s behind, and lacks 1 file", "more devices that are behind: 1"}, 0},
		"lost blocks and missing copies": {func(f *Facts) {
			f.Answers[block].Block = &wire.BlockStatusReply{LostBlocks: 2, MissingCopies: 7}
		}, counts{LostBlocks: "2", MissingCopies: "7"}, []string{"no good copy", "about 7"}, 0},
		"a save does not fit a quota, at both gateways": {func(f *Facts) {
			f.Answers[gateway].Gateway.OverQuotaFolders, f.Answers[otherGateway].Gateway.OverQuotaFolders = []uint64{7}, []uint64{7}
		}, counts{OverQuota: "1"}, []string{`"scratch" has saves that do not fit`}, 0},
		"a group has two voters": {
			func(f *Facts) { f.Answers[meta].Meta.Groups[0].Voters = []string{"m", "n"} }, counts{ThinGroups: "1"}, []string{"groups 0 are on fewer than 3"}, 0,
		},
		"a voter has been removed": {
			func(f *Facts) { f.Map.Servers = f.Map.Servers[:2] }, counts{ThinGroups: "1"}, []string{"groups 0 are on fewer than 3"}, 0,
		},
		"a block server's disk hangs": {
			func(f *Facts) { f.Answers[block].Block.Problem = "its disk hangs" }, counts{FailingServers: "1"}, []string{"b: its disk hangs"}, 0,
		},
		"one block server is left on the map": {
			func(f *Facts) { f.Answers = f.Answers[:otherGateway+1] }, counts{BlockServersLacking: "2"}, []string{"take new content: 1"}, 0,
		},
		"a full disk": {func(f *Facts) { f.Answers[block].Block.Full = true }, counts{FailingServers: "1"}, []string{"b: its disk is full"}, 0},
		"a block server is down": {
			func(f *Facts) { f.down(block) }, counts{FailingServers: "1", LostBlocks: "unknown", MissingCopies: "unknown", InReserve: "unknown", StoppedFolders: "unknown"}, []string{"b: connection refused"}, 0,
		},
		"a gateway is down": {func(f *Facts) { f.down(gateway) }, counts{FailingServers: "1", OverQuota: "unknown", Behind: "unknown"}, []string{"g: "}, 0},
		"a gateway is down, and the other has a device behind": {func(f *Facts) {
			f.down(gateway)
			f.Answers[otherGateway].Gateway.BehindDevices = 1
		}, counts{FailingServers: "1", OverQuota: "unknown", Behind: "at least 1"}, []string{"g: ", "behind: 1"}, 0},
		"a gateway is cut off from a shard": {
			func(f *Facts) { f.Answers[gateway].Gateway.StaleShards = []uint32{3} }, counts{FailingServers: "1", Behind: "unknown"}, []string{"g: it does not hear"}, 0,
		},
		"a server will not say": {
			func(f *Facts) { f.down(gateway); f.Answers[gateway].Refused = true },
			counts{Unanswered: "1", FailingServers: "unknown", OverQuota: "unknown", Behind: "unknown"},
			[]string{"g will not say"},
			0,
		},
		"the control group is stopped": {
			func(f *Facts) { f.down(meta); f.Fleet, f.FleetErr = nil, errDown },
			counts{Unanswered: "1", FailingServers: "1", StoppedGroups: "1", Rollbacks: "unknown", UnkeptDecisions: "unknown", MassChanges: "unknown", Frozen: "unknown", Holding: "unknown", LostSaves: "unknown", Sick: "unknown"},
			[]string{"the control group does not answer", "m: ", "no leader for groups 0,"},
			0,
		},
		"nothing answers": {func(f *Facts) { *f = Facts{FleetErr: errDown} }, counts{
			LateShards: "unknown", DamagedObjects: "unknown",
			Unanswered: "1", FailingServers: "unknown", StoppedGroups: "unknown", ThinGroups: "unknown", BlockServersLacking: "unknown", LostBlocks: "unknown", MissingCopies: "unknown",
			InReserve: "unknown", StoppedFolders: "unknown", NearQuota: "unknown", OverQuota: "unknown", OneZoneGroups: "unknown", OneZoneBlocks: "unknown",
			Rollbacks: "unknown", UnkeptDecisions: "unknown", MassChanges: "unknown", Braked: "unknown", Frozen: "unknown", Holding: "unknown", LostSaves: "unknown", Sick: "unknown", Behind: "unknown",
		}, []string{"connection refused"}, 0},
		"a device of an older build":    {func(f *Facts) { f.Answers[gateway].Gateway.LagKnownDevices = 1 }, counts{Behind: "unknown"}, nil, 1},
		"a device of the fifth release": {func(f *Facts) { f.Answers[gateway].Gateway.HeldKnownDevices = 1 }, counts{Holding: "unknown"}, nil, 1},
		"a control group of an older build": {func(f *Facts) {
			f.Fleet.Alarms, f.Fleet.Damaged = nil, []*wire.DeviceHealth{{Device: "b", Incidents: 1}}
			f.Activity = []*wire.Activity{{Device: "a", Deleted: MassFiles}}
		}, counts{Holding: "unknown", MassChanges: "at least 1", LostSaves: "at least 1"}, []string{"a changed 0 files and deleted 1000", "b has lost work"}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			facts := well()
			c.change(&facts)
			report, got := Judge(facts), counts{}
			for _, kind := range Kinds {
				if count := report.Counts[kind]; count != Exactly(0) {
					got[kind] = count.String()
				}
			}
			require.Equal(t, fmt.Sprint(c.counts), fmt.Sprint(got))
			require.Len(t, report.Doubts, c.doubts)
			require.Len(t, report.Problems, len(c.says))
			for i, message := range report.Messages() {
				require.Contains(t, message, c.says[i])
			}
		})
	}
}

func TestUnknownIsNullInJSON(t *testing.T) {
	text, err := json.Marshal([]Figure{{}, Exactly(0), {N: 3}})
	require.NoError(t, err)
	require.JSONEq(t, "[null, 0, 3]", string(text))
}

func TestJudgeDevice(t *testing.T) {
	enrolled, seen := &wire.Device{PublicKey: []byte{1}}, &wire.Sighting{Build: "old", TimeNs: 5e9}
	for want, facts := range map[string]DeviceFacts{
		"invited offline - ":     {Device: &wire.Device{}},
		"revoked offline 5 old":  {Device: &wire.Device{Revoked: true}, Record: &wire.DeviceRecord{Sighting: seen}},
		"enrolled offline - ":    {Device: enrolled, AllAsked: true},
		"enrolled unknown 5 old": {Device: enrolled, Record: &wire.DeviceRecord{Sighting: seen}},
		"enrolled online 9 new 40s behind": {
			Device: enrolled, Record: &wire.DeviceRecord{Sighting: seen}, Connected: &wire.ConnectedDevice{Build: "new", BehindMs: 40_000}, At: time.Unix(9, 0),
		},
		"enrolled offline 5 old lost work; sick": {
			Device: enrolled, AllAsked: true, Record: &wire.DeviceRecord{Sighting: seen, Health: &wire.DeviceHealth{Incidents: 3, Repaired: 2, Sick: true}},
		},
	} {
		d, at := JudgeDevice(facts), "-"
		if d.LastSeen != nil {
			at = fmt.Sprint(d.LastSeen.Unix())
		}
		require.Equal(t, strings.TrimSpace(want), strings.TrimSpace(fmt.Sprintln(d.State, d.Connection, at, d.Version, d.Summary())))
	}
}

func TestAMassChangeIsCountedAcrossFoldersAndOnlyGrows(t *testing.T) {
	found := FindMassChanges([]*wire.Activity{
		{Device: "importer", Created: 1e6}, {Device: "busy", Changed: MassFiles - 1},
		{Device: "a", Folder: 1, Changed: 400, FirstTimeNs: 5, BeganNs: 5}, {Device: "a", Folder: 2, Deleted: 600, FirstTimeNs: 7},
	})
	require.Len(t, found, 1)
	stored := Grow(nil, found[0])
	require.EqualValues(t, 2, stored.Folders[0].Folder, "the worst comes first")
	require.Nil(t, Grow(stored, found[0]))

	later := &wire.MassChange{Folders: []*wire.Activity{{Folder: 1, Changed: 2000, FirstTimeNs: 90, BeganNs: 90}}}
	total := Total(Grow(stored, later))
	require.Equal(t, []any{uint64(2600), int64(5)}, []any{total.Destroyed(), total.Began()})

	cleared := &wire.MassChange{Device: "a", ClearedNs: 50}
	require.Nil(t, Grow(cleared, found[0]))
	require.EqualValues(t, 90, Total(Grow(cleared, later)).Began())
}

func TestNumbersAreWrittenAsRanges(t *testing.T) {
	require.Equal(t, "0 to 3, 7, 9 to 10", ranges([]uint32{7, 0, 1, 2, 3, 10, 9}))
}

func TestAClusterIsInDoubtWhileItsAdministratorsHaveTheSigningKey(t *testing.T) {
	f := well()
	require.Empty(t, Judge(f).Doubts)
	f.Map.Trust = nil
	require.Len(t, Judge(f).Doubts, 1)
	require.Contains(t, Judge(f).Doubts[0], "authority rotate")
}
