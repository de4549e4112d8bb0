package homes

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// A slow gateway hears all its own reports, and the others few of them, so each is left with another view of it.
func TestSomeGatewayPlansHoweverTheirViewsDiffer(t *testing.T) {
	const gateways, spells, spell, toAgree = 6, 8, 20, 3
	all, zones := addresses(gateways), map[string]string{}
	for _, address := range all {
		zones[address] = ""
	}
	for seed := range uint64(50) {
		dice, planners, without := rand.New(rand.NewPCG(seed, 0)), make([]Planner, gateways), 0
		reports := make([]*wire.HomeReport, gateways)
		for range spells {
			slow, heard := dice.IntN(2*gateways), dice.Float64()/2
			for range spell {
				for i, address := range all {
					reports[i] = &wire.HomeReport{Address: address, Fit: true, TableId: 1, Unsuitability: planners[i].Unsuitability(address)}
					if i == slow {
						reports[i].LagNs = int64(time.Second)
					}
				}
				without++
				for i := range planners {
					for from, report := range reports {
						if from != slow || from == i || dice.Float64() < heard {
							planners[i].Hear(report)
						}
					}
					if planners[i].EndRound(zones) == all[i] {
						without = 0
					}
				}
				require.LessOrEqual(t, without, toAgree, "rounds with no planner, with seed %d", seed)
			}
		}
	}
}
