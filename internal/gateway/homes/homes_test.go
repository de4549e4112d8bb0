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
			at[Choose(table, []*wire.MemberCount{{Folder: 7, Members: members, Position: position}})[7]]++
		}
		require.Equal(t, slices.Repeat([]int{int(members) / width}, width), slices.Collect(maps.Values(at)))
	}
}

func TestADeviceIsGivenFewConnections(t *testing.T) {
	table := &wire.HomeTable{Gateways: addresses(24), Placed: map[uint64]*wire.Placed{200: {Homes: []string{"busy"}}}}
	chosen := Choose(table, []*wire.MemberCount{{Folder: 1, Members: 1000}, {Folder: 2, Members: 3}})
	require.Equal(t, chosen[2], chosen[1], "a crowded folder shares a connection")

	var counts []*wire.MemberCount
	for folder := range uint64(200) {
		counts = append(counts, &wire.MemberCount{Folder: folder + 1, Members: 3})
	}
	chosen = Choose(table, counts)
	require.Len(t, slices.Compact(slices.Sorted(maps.Values(chosen))), MostConnections)
	require.Equal(t, "busy", chosen[200])
	require.Empty(t, Choose(nil, counts))
}

// cluster is a planner whose gateways report what a test says.
type cluster struct {
	Planner
	table   *wire.HomeTable
	reports []*wire.HomeReport
}

func newCluster(gateways int) *cluster {
	c := &cluster{}
	for _, address := range addresses(gateways) {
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
		c.table = c.Plan(c.table)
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
		require.Same(t, all, c.table, "a restart")
		c.run(1)
		require.Equal(t, addresses(left), c.table.Gateways)
		c.reports = reports
		c.run(1)
		require.Equal(t, all.Gateways, c.table.Gateways)
	}
}

func TestAPlannerThatHearsFewDropsOneAtATime(t *testing.T) {
	c := newCluster(36)
	c.reports = c.reports[:12]
	c.run(silentRounds - 1)
	for left := 35; left >= 24; left-- {
		c.run(1)
		require.Len(t, c.table.Gateways, left)
		c.run(leavingRounds - 1)
	}
}

func TestUnfitGatewaysLeaveOneAtATimeAndDrainedOnesAtOnce(t *testing.T) {
	c := newCluster(6)
	all, reports := c.table, c.reports
	require.Equal(t, addresses(6), all.Gateways)
	for _, report := range reports[3:] {
		report.Fit = false
	}
	for left := 5; left >= 3; left-- {
		c.run(leavingRounds)
		require.Len(t, c.table.Gateways, left)
	}
	c.run(leavingRounds)
	reports[2].Fit = false
	c.run(unfitRounds - 1)
	require.Equal(t, addresses(3), c.table.Gateways, "an election")
	c.run(1)
	require.Equal(t, addresses(2), c.table.Gateways)
	reports[1].Draining = true
	c.run(1)
	require.Equal(t, addresses(1), c.table.Gateways)
	reports[0].Fit = false
	c.run(10 * unfitRounds)
	require.Equal(t, addresses(1), c.table.Gateways, "none is better")
	require.False(t, c.Hear(&wire.HomeReport{Address: "new"}))
}

func TestANewPlannerWaitsForEveryoneToReport(t *testing.T) {
	old := newCluster(4)
	c := &cluster{table: old.table, reports: old.reports[:1]}
	c.run(firstRounds)
	c.reports = old.reports
	c.run(1)
	require.Same(t, old.table, c.table)
}

func TestAGatewayRestsOnlyIfItAloneStaysSlow(t *testing.T) {
	c := newCluster(16)
	c.lag(time.Second, 15)
	c.run(slowRounds - 1)
	require.Len(t, c.table.Gateways, 16, "one bad moment")
	c.run(1)
	require.Equal(t, addresses(15), c.table.Gateways)
	c.lag(0, 15)
	c.run(restRounds - 1)
	require.Len(t, c.table.Gateways, 15)
	c.run(1)
	require.Len(t, c.table.Gateways, 16, "it is tried again")

	c.lag(time.Second, 0, 1, 2, 3)
	c.run(leavingRounds)
	require.Len(t, c.table.Gateways, 15, "one at a time")
	c.run(10 * leavingRounds)
	require.Len(t, c.table.Gateways, 14, "an eighth at most")
	c.lag(time.Second, 4, 5, 6, 7, 8, 9, 10, 11)
	c.lag(time.Minute, 12)
	c.run(10 * leavingRounds)
	require.Len(t, c.table.Gateways, 16, "past capacity, every gateway is needed")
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

func TestAGatewayThatLagsUnderFarMoreWorkKeepsItsDevices(t *testing.T) {
	c := newCluster(8)
	c.lag(time.Second, 7)
	c.reports[7].Work = 3*c.reports[0].Work + 1
	c.run(10 * leavingRounds)
	require.Len(t, c.table.Gateways, 8)
}

func TestMembersOfOtherHomesStayWhenAGatewayLeaves(t *testing.T) {
	all := addresses(24)
	before, after := &wire.HomeTable{Gateways: all}, &wire.HomeTable{Gateways: all[1:]}
	for _, members := range []uint32{20, 50, 90} {
		var must, moved int
		for folder := range uint64(500) {
			for position := range uint32(leastWidth(int(members))) {
				counts := []*wire.MemberCount{{Folder: folder, Members: members, Position: position}}
				was := Choose(before, counts)[folder]
				if was == all[0] {
					must++
				}
				if was != Choose(after, counts)[folder] {
					moved++
				}
			}
		}
		require.Less(t, moved, must*5/4, "in folders of %d", members)
	}
}
