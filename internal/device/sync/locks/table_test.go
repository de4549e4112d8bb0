package locks

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// history is a shard's locks at each version, and the step that led to it.
type history struct {
	lists []*wire.LocksReply
	steps []*wire.LockNews
}

func newHistory(random *rand.Rand, length int) history {
	h, held := history{[]*wire.LocksReply{{}}, []*wire.LockNews{{}}}, map[int]*wire.Lock{}
	for version := range uint64(length) {
		name := random.IntN(4)
		place, step := &wire.Place{Directory: uint64(name % 2), Name: fmt.Append(nil, name)}, &wire.LockNews{}
		if held[name] == nil {
			held[name] = &wire.Lock{Id: version + 1, Place: place, File: uint64(name + 2)}
			step.Begun = []*wire.Lock{held[name]}
		} else {
			delete(held, name)
			step.Ended = []*wire.Place{place}
		}
		step.Summary = &wire.LockSummary{Version: version + 1, Count: uint32(len(held))}
		h.steps, h.lists = append(h.steps, step), append(h.lists, &wire.LocksReply{Summary: step.Summary, Locks: slices.Collect(maps.Values(held))})
	}
	return h
}

func ids(locks []*wire.Lock) (ids []uint64) {
	for _, lock := range locks {
		ids = append(ids, lock.Id)
	}
	slices.Sort(ids)
	return ids
}

// News is lost, repeated and overtaken, and lists are late. A table that says it is current must be some version's,
// the last news must bring it to the last version, and its changes must add up to what it holds.
func TestATableIsRightOrKnowsThatItIsStale(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		h, stored := newHistory(random, 20), map[uint64]bool{}
		var table Table
		check := func(changes []Change) {
			for _, c := range changes {
				if delete(stored, c.Before.GetId()); c.After != nil {
					stored[c.After.Id] = true
				}
			}
			held := ids(slices.Collect(table.All()))
			require.Equal(t, held, slices.Sorted(maps.Keys(stored)), seed)
			require.Len(t, held, table.Len())
			if !table.Stale() {
				require.Equal(t, ids(h.lists[table.version].Locks), held, seed)
			}
		}
		var asked *wire.LocksReply
		for now := range h.steps {
			switch some := max(0, now-random.IntN(3)); random.IntN(8) {
			case 0:
			case 1:
				check(table.Hear(&wire.LockNews{Summary: h.steps[some].Summary}))
			case 2:
				check(table.Hear(h.steps[some]))
			case 3:
				table.Doubt()
			default:
				check(table.Hear(h.steps[now]))
			}
			if asked != nil && random.IntN(2) == 0 {
				check(table.EndRead(asked))
				asked = nil
			} else if asked == nil && table.Stale() {
				table.BeginRead()
				asked = h.lists[now]
			}
		}
		last := len(h.steps) - 1
		check(table.Hear(h.steps[last]))
		if check(table.EndRead(asked)); table.Stale() {
			table.BeginRead()
			check(table.EndRead(h.lists[last]))
		}
		require.False(t, table.Stale())
		require.Equal(t, ids(h.lists[last].Locks), ids(slices.Collect(table.All())), seed)
	}
}

func TestATableFollowsServersThatWereRolledBack(t *testing.T) {
	h := newHistory(rand.New(rand.NewPCG(1, 0)), 1)
	var table Table
	table.Hear(h.steps[1])
	require.NotNil(t, table.Of(h.steps[1].Begun[0].File, nil))
	table.Hear(&wire.LockNews{})
	require.True(t, table.Stale())
	table.BeginRead()
	require.Len(t, table.EndRead(h.lists[0]), 1)
	require.Nil(t, table.Of(h.steps[1].Begun[0].File, nil))
}
