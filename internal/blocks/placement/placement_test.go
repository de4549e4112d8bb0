package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func clusterOf(servers, zones int) *wire.ClusterMap {
	cluster := &wire.ClusterMap{Servers: []*wire.Server{{Name: "meta1", Role: "meta"}}}
	for i := range servers {
		server := &wire.Server{Name: fmt.Sprint("block", i), Role: "block"}
		if zones > 0 {
			server.Zone = fmt.Sprint("zone", i%zones)
		}
		cluster.Servers = append(cluster.Servers, server)
	}
	return cluster
}

func TestCopiesSpreadOverZones(t *testing.T) {
	for _, c := range []struct{ servers, zones, want int }{{9, 3, 3}, {4, 3, 3}, {12, 4, 3}, {6, 2, 2}, {4, 1, 1}} {
		layout := New(clusterOf(c.servers, c.zones))
		for p := Partition(0); p < Partitions; p += 17 {
			zones, names := map[string]bool{}, map[string]bool{}
			for _, home := range layout.Homes(p) {
				zones[home.Zone], names[home.Name] = true, true
			}
			require.Len(t, names, Copies)
			require.Len(t, zones, c.want, "%+v", c)
		}
	}
}

func TestLoadIsEvenAndAJoinMovesOnlyItsShare(t *testing.T) {
	for _, zones := range []int{0, 3} {
		before, after := New(clusterOf(23, zones)), New(clusterOf(24, zones))
		load, moves := map[string]int{}, 0
		for p := range Partition(Partitions) {
			for _, home := range after.Homes(p) {
				if load[home.Name]++; !Has(before.Homes(p), home.Name) {
					require.Equal(t, "block23", home.Name, "nothing moves between the old servers")
					moves++
				}
			}
		}
		fair := Partitions * Copies / 24
		require.InEpsilon(t, fair, moves, 0.1)
		for name, partitions := range load {
			require.InEpsilon(t, fair, partitions, 0.1, name)
		}
	}
}

func TestDrainingNeverCostsACopy(t *testing.T) {
	for servers, staysHome := range map[int]bool{3: true, 4: false} {
		cluster := clusterOf(servers, 0)
		cluster.Servers[1].State = wire.Server_DRAINING
		layout := New(cluster)
		for p := Partition(0); p < Partitions; p += 101 {
			require.Len(t, layout.Homes(p), Copies)
			require.Equal(t, staysHome, Has(layout.Writable(p), "block0"))
			require.True(t, Has(layout.Order(p), "block0"), "it is still read from")
		}
	}
}

// Placement is a stored format: if it changes, every block is in the wrong place.
func TestPlacementIsStable(t *testing.T) {
	var names []string
	p := PartitionOf(wire.Sum([]byte("specimen")))
	for _, server := range New(clusterOf(6, 3)).Order(p) {
		names = append(names, server.Name)
	}
	require.Equal(t, "10969 [block0 block2 block4 block1 block5 block3]", fmt.Sprint(p, names))
	require.Equal(t, p, PartitionOf(p.First()))
	require.Empty(t, New(nil).Homes(p))
}
