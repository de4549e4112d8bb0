package workload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

// Each part of a plan draws from a stream of its own, so that changing one key
// of a workload leaves the other parts as they were.
const (
	streamFolders = iota + 1
	streamSaves
	streamEvents
	streamPreload
)

func (w Workload) stream(part, index int) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(w.Seed), uint64(part)<<48|uint64(index)))
}

func weightsOf[T any](items []T, weight func(T) float64) []float64 {
	weights := make([]float64, len(items))
	for i, item := range items {
		weights[i] = weight(item)
	}
	return weights
}

// lottery draws an index in proportion to its weight. It holds running totals.
type lottery []float64

func newLottery(weights []float64) lottery {
	totals := slices.Clone(weights)
	for i := 1; i < len(totals); i++ {
		totals[i] += totals[i-1]
	}
	return totals
}

func (l lottery) draw(rng *rand.Rand) int {
	i, _ := slices.BinarySearch(l, (1-rng.Float64())*l[len(l)-1])
	return i
}

// apportion shares out total by weight, by largest remainder, so that a rare
// folder size appears as often as the file says and not as luck has it.
func apportion(weights []float64, total int) []int {
	sum, counts, order := 0.0, make([]int, len(weights)), make([]int, len(weights))
	for _, weight := range weights {
		sum += weight
	}
	left := total
	remainder := func(i int) float64 { return weights[i]/sum*float64(total) - float64(counts[i]) }
	for i := range weights {
		counts[i], order[i] = int(remainder(i)), i
		left -= counts[i]
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(remainder(b), remainder(a)) })
	for _, i := range order[:max(min(left, len(order)), 0)] {
		counts[i]++
	}
	return counts
}

// zipf draws ranks from any number of items, for any exponent, zero included.
type zipf struct {
	exponent float64
	totals   lottery
}

func (z *zipf) draw(rng *rand.Rand, items int) int {
	for rank := len(z.totals); rank < items; rank++ {
		total := math.Pow(float64(rank+1), -z.exponent)
		if rank > 0 {
			total += z.totals[rank-1]
		}
		z.totals = append(z.totals, total)
	}
	return z.totals[:items].draw(rng)
}

// sample draws up to count different numbers below n.
func sample(rng *rand.Rand, n, count int) []int { return rng.Perm(n)[:min(count, n)] }
