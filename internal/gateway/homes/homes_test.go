package homes

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func addresses(n int) (all []string) {
	for i := range n {
		all = append(all, fmt.Sprintf("gateway%02d:7000", i))
	}
	return all
}

func TestAGatewayThatLeavesSpreadsOnlyItsOwnFolders(t *testing.T) {
	all := addresses(8)
	before, after := &wire.HomeTable{Gateways: all}, &wire.HomeTable{Gateways: all[1:]}
	heirs := map[string]int{}
	for folder := range uint64(8 * 7 * 200) {
		was, is := Of(before, folder, 3), Of(after, folder, 3)
		if was[0] == all[0] {
			heirs[is[0]]++
		} else {
			require.Equal(t, was, is)
		}
	}
	require.Len(t, heirs, 7)
	for _, folders := range heirs {
		require.InDelta(t, 200, folders, 50)
	}
}

func TestMembersAreDealtEvenlyAmongAHomeForEvery13(t *testing.T) {
	table := &wire.HomeTable{Gateways: addresses(24)}
	for members, width := range map[uint32]int{1: 1, 13: 1, 52: 4, 260: 20, 960: 24} {
		at := map[string]int{}
		for position := range members {
			at[new(Chooser).Choose(table, []*wire.MemberCount{{Folder: 7, Members: members, Position: position}}).Addresses[7]]++
		}
		require.Equal(t, slices.Repeat([]int{int(members) / width}, width), slices.Collect(maps.Values(at)))
	}
}

func TestADeviceIsGivenFewConnections(t *testing.T) {
	table := &wire.HomeTable{Gateways: addresses(24), Placed: map[uint64]*wire.Placed{200: {Homes: []string{"busy"}}}}
	chosen := new(Chooser).Choose(table, []*wire.MemberCount{{Folder: 1, Members: 1000}, {Folder: 2, Members: 3}}).Addresses
	require.Equal(t, chosen[2], chosen[1], "a crowded folder shares a connection")

	var counts []*wire.MemberCount
	for folder := range uint64(200) {
		counts = append(counts, &wire.MemberCount{Folder: folder + 1, Members: 3})
	}
	chosen = new(Chooser).Choose(table, counts).Addresses
	require.Len(t, slices.Compact(slices.Sorted(maps.Values(chosen))), MostConnections)
	require.Equal(t, "busy", chosen[200])
	require.Empty(t, new(Chooser).Choose(nil, counts).Addresses)
}

// cluster is a planner whose gateways report what a test says.
type cluster struct {
	Planner
	planner string
	table   *wire.HomeTable
	zones   map[string]string
	reports []*wire.HomeReport
}

func newCluster(gateways int) *cluster {
	c := &cluster{zones: map[string]string{}}
	for i, address := range addresses(gateways) {
		c.zones[address] = fmt.Sprint(3 * i / gateways)
		c.reports = append(c.reports, &wire.HomeReport{Address: address, Fit: true})
	}
	c.run(firstRounds + 1)
	return c
}

func (c *cluster) run(rounds int) {
	for range rounds {
		for _, report := range c.reports {
			c.Hear(report)
		}
		c.planner = c.EndRound(c.zones)
		c.table = c.Plan(c.table, c.zones)
	}
}

func (c *cluster) lag(lag time.Duration, gateways ...int) {
	for _, i := range gateways {
		c.reports[i].LagNs = int64(lag)
	}
}

func TestASilentZonesGatewaysLeaveTogether(t *testing.T) {
	for _, left := range []int{35, 24, 18} {
		c := newCluster(36)
		all, reports := c.table, c.reports
		c.reports = reports[:left]
		c.run(silentRounds - 1)
		require.Same(t, all, c.table)
		c.run(1)
		require.Equal(t, addresses(left), c.table.Gateways)
		c.reports = reports
		c.run(1)
		require.Equal(t, all.Gateways, c.table.Gateways)
	}
}

func TestAPlannerThatHearsFewDropsNone(t *testing.T) {
	c := newCluster(36)
	all := c.table
	c.reports = c.reports[:12]
	c.run(100)
	require.Same(t, all, c.table)
}

func TestUnfitAndDrainedGatewaysLeaveTogether(t *testing.T) {
	c := newCluster(6)
	all := c.table
	c.reports[5].Fit, c.reports[4].Fit, c.reports[3].Fit = false, false, false
	c.run(unfitRounds - 1)
	require.Same(t, all, c.table)
	c.run(1)
	require.Equal(t, addresses(3), c.table.Gateways)
	delete(c.zones, c.reports[2].Address)
	c.run(1)
	require.Equal(t, addresses(2), c.table.Gateways)
	require.Equal(t, []string{"draining", "unfit"}, []string{c.Why(c.reports[2].Address), c.Why(c.reports[3].Address)})
	c.reports[1].Fit, c.reports[0].Fit = false, false
	c.run(100)
	require.Equal(t, addresses(2), c.table.Gateways, "none is better")
}

// until counts the rounds that it takes for something to hold.
func (c *cluster) until(t *testing.T, holds func() bool) time.Duration {
	t.Helper()
	rounds := 0
	for ; !holds(); rounds++ {
		require.Less(t, rounds, 1000)
		c.run(1)
	}
	return time.Duration(rounds) * Round
}

func (c *cluster) isWhole() bool {
	return len(c.table.Gateways) == len(c.zones) && len(c.table.Eighths) == 0
}

func TestAGatewayThatComesAndGoesReturnsMoreSlowlyEachTime(t *testing.T) {
	c := newCluster(6)
	fail := func() time.Duration {
		c.reports[5].Fit = false
		c.run(unfitRounds)
		c.reports[5].Fit = true
		return c.until(t, c.isWhole)
	}
	require.Equal(t, Round, fail())
	require.InDelta(t, 10, fail().Seconds(), 2)
	require.InDelta(t, 14, fail().Seconds(), 2)
	c.run(500)
	require.Equal(t, Round, fail(), "long after")
}

func TestASlowGatewayKeepsAShareOfItsFoldersAndTheRestGoToTheirStandbys(t *testing.T) {
	c := newCluster(24)
	before, slow := c.table, c.reports[5].Address
	c.lag(atEase.margin*5/2, 5)
	c.run(1)
	require.Same(t, before, c.table, "one bad moment")
	c.run(1)
	require.Equal(t, map[string]uint32{slow: 4}, c.table.Eighths)
	var kept, moved int
	for folder := range uint64(24_000) {
		counts := []*wire.MemberCount{{Folder: folder, Members: 3}}
		was, is := new(Chooser).Choose(before, counts), new(Chooser).Choose(c.table, counts).Addresses[folder]
		if was.Addresses[folder] != is {
			require.Equal(t, []string{slow, is}, []string{was.Addresses[folder], was.Standbys[folder]})
			moved++
		} else if is == slow {
			kept++
		}
	}
	require.InDelta(t, 500, kept, 60)
	require.InDelta(t, 500, moved, 60)
	c.lag(0, 5)
	require.Less(t, c.until(t, c.isWhole), 10*time.Second)
}

func TestAGatewayThatStaysSlowLosesAllAndIsTriedAgainByStages(t *testing.T) {
	c := newCluster(6)
	c.lag(time.Minute, 5)
	require.Equal(t, 3*Round, c.until(t, func() bool { return len(c.table.Gateways) == 5 }))
	c.run(100)
	require.Equal(t, map[string]uint32{c.reports[5].Address: 0}, c.table.Eighths)
	require.Equal(t, "slow", c.Why(c.reports[5].Address))
	c.lag(0, 5)
	require.InDelta(t, 10, c.until(t, func() bool { return len(c.table.Gateways) == 6 }).Seconds(), 1)
	require.EqualValues(t, 2, c.table.Eighths[c.reports[5].Address])
	require.Less(t, c.until(t, c.isWhole), 5*time.Second)
}

func TestAGatewayThatCannotCarryItsShareIsSeldomGivenIt(t *testing.T) {
	const slow, follows, capacity = 5, 30, 0.4
	c, load, overloaded := newCluster(6), 1.0, 0
	for range 10 * time.Minute / Round {
		load += (float64(Eighths(c.table, c.reports[slow].Address))/whole - load) / follows
		if c.lag(0, slow); load > capacity {
			if c.reports[slow].LagNs = int64(time.Second); c.table.Eighths[c.reports[slow].Address] > 0 || c.isWhole() {
				overloaded++
			}
		}
		c.run(1)
	}
	require.Less(t, overloaded, 60, "rounds of 1,200")
	c.lag(0, slow)
	require.Less(t, c.until(t, c.isWhole), 90*time.Second)
	c.run(600)
	c.lag(time.Minute, slow)
	c.run(5)
	c.lag(0, slow)
	require.Less(t, c.until(t, c.isWhole), 16*time.Second, "long after")
}

func TestSlowGatewaysServeWholeOnceTheOthersHaveFailed(t *testing.T) {
	c := newCluster(2)
	c.lag(time.Minute, 1)
	c.run(10)
	require.Equal(t, addresses(1), c.table.Gateways)
	c.reports[0].Fit = false
	c.run(unfitRounds)
	require.Equal(t, addresses(2)[1:], c.table.Gateways)
	require.Empty(t, c.table.Eighths)
}

func TestLatenessThatMostShareMovesNothingThoughItEndsUnevenly(t *testing.T) {
	c := newCluster(6)
	before := c.table
	c.lag(2*time.Second, 0, 1)
	c.run(1)
	c.lag(2*time.Second, 2, 3, 4, 5)
	c.run(100)
	c.lag(0, 0, 1, 2, 3)
	c.run(2)
	c.lag(0, 4, 5)
	c.run(1)
	require.Same(t, before, c.table)
}

func TestAFailedZonesFoldersGoToTheStandbysThatTheirMembersKnew(t *testing.T) {
	c := newCluster(24)
	before := c.table
	c.reports = c.reports[:16]
	c.run(silentRounds)
	heirs := map[string]int{}
	for folder := range uint64(9600) {
		counts := []*wire.MemberCount{{Folder: folder, Members: []uint32{3, 12, 50}[folder%3], Position: uint32(folder)}}
		was, is := new(Chooser).Choose(before, counts), new(Chooser).Choose(c.table, counts).Addresses[folder]
		home, standby := was.Addresses[folder], was.Standbys[folder]
		require.NotEqual(t, c.zones[home], c.zones[standby])
		if c.zones[home] == "2" {
			require.Equal(t, standby, is)
			heirs[is]++
		} else {
			require.Equal(t, home, is)
		}
	}
	require.Len(t, heirs, 16)
	for _, folders := range heirs {
		require.InDelta(t, 200, folders, 50)
	}
}

func TestAPlacedFolderGoesToItsStandbyToo(t *testing.T) {
	c := newCluster(9)
	c.reports[0].Work, c.reports[0].Busiest = easyWork, []*wire.FolderWork{{Folder: 7, Members: 12, Work: easyWork}}
	c.run(10 * smoothingRounds)
	before, homes := c.table, Of(c.table, 7, 12)
	require.Len(t, before.Placed[7].GetHomes(), 2)
	c.reports[slices.Index(before.Gateways, homes[1])].Fit = false
	c.run(unfitRounds)
	require.Equal(t, []string{homes[0], standby(before, 7, homes[1])}, Of(c.table, 7, 12))
}

func TestThePlannerIsTheFirstGatewayThatIsWell(t *testing.T) {
	c := newCluster(6)
	for _, report := range c.reports[1:] {
		report.TableId = 1
	}
	c.run(1)
	require.Equal(t, addresses(6)[1], c.planner, "the first has restarted")
	c.lag(time.Second, 1)
	c.reports = slices.Delete(c.reports, 2, 3)
	c.run(freshRounds + 1)
	require.Equal(t, addresses(6)[3], c.planner)
}

func TestAGatewayThatWasCutOffDropsNoneThatItHasYetToHearAgain(t *testing.T) {
	c := newCluster(24)
	before, all := c.table, c.reports
	c.reports = all[:8]
	c.run(40)
	c.reports = all[:14]
	c.run(2)
	require.Same(t, before, c.table)
}

func TestANewPlannerWaitsForEveryoneToReport(t *testing.T) {
	old := newCluster(4)
	c := &cluster{table: old.table, zones: old.zones, reports: old.reports[:1]}
	c.run(firstRounds)
	c.reports = old.reports
	c.run(1)
	require.Same(t, old.table, c.table)
}

func TestABusyFolderIsWidenedAndNarrowedWithItsWork(t *testing.T) {
	c := newCluster(8)
	widthAt := func(work float64, members uint32) int {
		c.reports[0].Work, c.reports[0].Busiest = work, []*wire.FolderWork{{Folder: 7, Members: members, Work: work}}
		c.run(10 * smoothingRounds)
		return len(Of(c.table, 7, int(members)))
	}
	require.Equal(t, 1, widthAt(easyWork/2, 12))
	require.Equal(t, 4, widthAt(2*easyWork, 12))
	require.Equal(t, 4, widthAt(1.2*easyWork, 12))
	require.Equal(t, 6, widthAt(100*easyWork, 12))
	require.Equal(t, 1, widthAt(100*easyWork, 3))
	require.Equal(t, 1, widthAt(0, 3))
	require.Empty(t, c.table.Placed)
}

func TestMembersOfOtherHomesStayWhenAGatewayLeaves(t *testing.T) {
	all := addresses(24)
	before, after := &wire.HomeTable{Gateways: all}, &wire.HomeTable{Gateways: all[1:]}
	for _, members := range []uint32{20, 50, 90} {
		var must, moved int
		for folder := range uint64(500) {
			for position := range uint32(leastWidth(int(members))) {
				counts := []*wire.MemberCount{{Folder: folder, Members: members, Position: position}}
				was := new(Chooser).Choose(before, counts).Addresses[folder]
				if was == all[0] {
					must++
				}
				if was != new(Chooser).Choose(after, counts).Addresses[folder] {
					moved++
				}
			}
		}
		require.Less(t, moved, must*5/4, "in folders of %d", members)
	}
}

func TestAChooserForgetsWhatAnotherTableOrSizeDrew(t *testing.T) {
	var shared Chooser
	for _, gateways := range [][]string{{"a", "b", "c"}, {"d", "e", "f"}} {
		table := &wire.HomeTable{Gateways: gateways}
		for position := range uint32(60) {
			counts := []*wire.MemberCount{{Folder: 7, Members: position + 1, Position: position}}
			require.Equal(t, new(Chooser).Choose(table, counts).Addresses, shared.Choose(table, counts).Addresses)
		}
	}
}
