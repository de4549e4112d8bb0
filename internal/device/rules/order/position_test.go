package order

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/entry"
	"vouch/internal/wire"
)

func TestTiesChangeNoPosition(t *testing.T) {
	verbs := []wire.Op_Verb{wire.Op_CREATE, wire.Op_WRITE, wire.Op_MOVE, wire.Op_DELETE, wire.Op_SET_ATTRIBUTES}
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		place := func() *wire.Place { return in(random.Uint64N(400), fmt.Sprint(random.IntN(2))) }
		draw := func() *entry.Queued {
			return queued(verbs[random.IntN(len(verbs))], random.Uint64N(400), place(), []*wire.Place{nil, place()}[random.IntN(2)])
		}
		var queue []Placed
		var ties Ties
		for i := range uint64(200) {
			queue = append(queue, Placed{draw(), 2 * (i + 1) * opsInTurn})
			ties.Note(queue[i])
			changed := &queue[random.IntN(len(queue))]
			changed.Queued = draw()
			ties.Note(*changed)

			op, earlier := draw(), random.Uint64N(i+1)
			_, fits := Position(queue, &ties, (2*earlier+1)*opsInTurn, op, func(p Placed) Placed { return p })
			require.Equal(t, !slices.ContainsFunc(queue[earlier:], func(p Placed) bool { return dependsOn(op, p.Queued) }), fits, "seed %d, op %d", seed, i)
		}
	}
}

func TestATreesFilesAreNotEachComparedWithAllItsDirectories(t *testing.T) {
	const count = 2000
	var queue []Placed
	for i := range uint64(count) {
		queue = append(queue, Placed{queued(wire.Op_CREATE, 10+i, in(1, fmt.Sprint(i)), nil), 2 * (i + 1) * opsInTurn})
	}
	var ties Ties
	looks := 0
	for i := range uint64(count) {
		_, fits := Position(queue, &ties, (2*i+3)*opsInTurn, queued(wire.Op_CREATE, 10+count+i, in(10+i, "file"), nil), func(p Placed) Placed { looks++; return p })
		require.True(t, fits)
	}
	require.Less(t, looks, 20*count)
}
