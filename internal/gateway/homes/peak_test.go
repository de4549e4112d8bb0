package homes

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

// studio plays a workload's saves against a planner, and counts what each gateway would carry.
type studio struct {
	*cluster
	plan    *workload.Plan
	counts  [][]*wire.MemberCount // By device.
	told    *wire.HomeTable
	homes   []map[uint64]string // By device.
	members []map[string]int    // By folder, then gateway.

	moves, commits, relays, deliveries int
	work                               map[string]float64
	onRound                            func(at time.Duration)
}

func newStudio(t *testing.T, gateways int, change func(*workload.Workload)) *studio {
	w, err := workload.Load("../../../workloads/peak.toml")
	require.NoError(t, err)
	change(&w)
	s := &studio{cluster: newCluster(gateways), plan: workload.NewPlan(w, nil), work: map[string]float64{}}
	s.counts, s.homes = make([][]*wire.MemberCount, w.Devices), make([]map[uint64]string, w.Devices)
	for folder, share := range s.plan.Shares {
		for position, device := range share.Members {
			s.counts[device] = append(s.counts[device], &wire.MemberCount{Folder: uint64(folder), Members: uint32(len(share.Members)), Position: uint32(position)})
		}
		s.members = append(s.members, map[string]int{})
	}
	s.tell()
	return s
}

func (s *studio) tell() {
	if s.told == s.table {
		return
	}
	differs := Differs(s.told, s.table)
	s.told = s.table
	for device, counts := range s.counts {
		if !differs(counts) {
			continue
		}
		chosen := new(Chooser).Choose(s.table, counts).Addresses
		for folder, home := range chosen {
			if old := s.homes[device][folder]; old != home {
				s.moves++
				s.members[folder][home]++
				if s.members[folder][old]--; s.members[folder][old] <= 0 {
					delete(s.members[folder], old)
				}
			}
		}
		s.homes[device] = chosen
	}
}

// play counts only what comes after the start.
func (s *studio) play(start, end time.Duration) {
	costs, next := map[int]int{}, Round
	for save := range s.plan.AllSaves() {
		if save.Due >= next {
			if s.onRound != nil {
				s.onRound(next)
			}
			s.endRound(costs)
			if clear(costs); next == start {
				s.moves, s.commits, s.relays, s.deliveries, s.work = 0, 0, 0, 0, map[string]float64{}
			} else if next == end {
				return
			}
			next += Round
		}
		revision := &wire.Revision{Id: []byte{1}}
		if save.Kind.Writes() {
			revision.ContentId, revision.Content = revision.Id, &wire.Content{Size: uint64(save.Content.Size)}
		}
		cost, at := Cost([]*wire.Revision{revision}), s.members[save.Folder]
		costs[save.Folder] += cost
		s.commits, s.relays, s.deliveries = s.commits+1, s.relays+len(at)-1, s.deliveries+len(s.plan.Shares[save.Folder].Members)-1
		for gateway, members := range at {
			s.work[gateway] += float64(cost * (members + 1)) // It comes once, from its author or by a relay.
		}
		s.work[s.homes[save.Device][uint64(save.Folder)]] += float64(cost * (storeCopies - 1 + len(at) - 1))
	}
}

func (s *studio) endRound(costs map[int]int) {
	folders := map[string][]*wire.FolderWork{}
	for folder, cost := range costs {
		members := len(s.plan.Shares[folder].Members)
		for gateway, here := range s.members[folder] {
			folders[gateway] = append(folders[gateway], &wire.FolderWork{Folder: uint64(folder), Members: uint32(members), Work: Work(float64(cost)/Round.Seconds(), here, members)})
		}
	}
	for _, report := range s.reports {
		report.Work, report.Busiest = Summarize(folders[report.Address])
	}
	s.run(1)
	s.tell()
}

func (s *studio) busiestOverMean() float64 {
	var total, most float64
	for _, work := range s.work {
		total, most = total+work, max(most, work)
	}
	return most / total * float64(len(s.reports))
}

func TestAtPeakRelaysAreFewGatewaysEvenAndFoldersStill(t *testing.T) {
	for _, gateways := range []int{6, 24} {
		s := newStudio(t, gateways, func(*workload.Workload) {})
		s.play(10*time.Second, 40*time.Second)
		t.Logf("%d gateways: %.2f relays and %.1f deliveries a commit, busiest %.2f of the mean, %d placed, %d moves",
			gateways, float64(s.relays)/float64(s.commits), float64(s.deliveries)/float64(s.commits), s.busiestOverMean(), len(s.table.Placed), s.moves)
		require.Less(t, s.relays, s.deliveries/15)
		require.Less(t, s.busiestOverMean(), 1.35, "hashing alone gives 1.85")
		require.Less(t, s.moves, s.plan.Devices/100)
	}
}

func TestALateGatewaySoonLosesAThirdOfItsWork(t *testing.T) {
	s := newStudio(t, 24, func(*workload.Workload) {})
	const start, spell = 10 * time.Second, 2 * Round
	s.onRound = func(at time.Duration) {
		if s.lag(0, 5); at > start && at <= start+spell {
			s.lag(2*underLoad.margin, 5)
		}
		if at == start+spell+Round {
			clear(s.work)
		}
	}
	s.play(start, start+4*time.Second)
	late, other := s.work[s.reports[5].Address], slices.Sorted(maps.Values(s.work))[12]
	t.Logf("it has %.2f of the median's work, after %d moves", late/other, s.moves)
	require.Less(t, late, 0.7*other)
	require.Contains(t, s.table.Gateways, s.reports[5].Address)
}
