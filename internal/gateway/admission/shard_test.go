package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAShardThatIsUnevenButHasNoQueueHoldsNoCommitBack(t *testing.T) {
	f, random := newFleet(""), rand.New(rand.NewPCG(1, 2))
	line, shard, end := &f.gateways[0].line, NewShard(), f.now.Add(time.Minute)
	around := func(mean time.Duration) time.Duration { return time.Duration(random.ExpFloat64() * float64(mean)) }
	var offer func()
	var all, waited int
	offer = func() {
		commit := &Ticket{Work: Work{Shard: shard, Ops: 1}}
		stored, proposed := 2*time.Millisecond+around(25*time.Millisecond), 3*time.Millisecond+around(25*time.Millisecond)
		commit.OnTurn = func() { f.after(stored+proposed, func() { line.Commit(f.now, commit, proposed) }) }
		if line.Join(f.now, random.IntN(4), commit); !commit.Holds() {
			waited++
		}
		all++
		f.after(around(time.Second/400), offer)
	}
	offer()
	f.runUntil(end)
	require.Less(t, waited, all/100)
}

func TestAShardsQueueDoesNotGrowInALongOverload(t *testing.T) {
	f := newFleet("shards")
	line, shard, took := &f.gateways[0].line, NewShard(), time.Duration(0)
	var offer func(folder int)
	offer = func(folder int) {
		commit := &Ticket{Work: Work{Shard: shard, Ops: 1}}
		commit.OnTurn = func() {
			began := f.now
			f.decide(0, func(deciding time.Duration) {
				took = max(took, f.now.Sub(began))
				line.Commit(f.now, commit, deciding)
				offer(folder)
			})
		}
		line.Join(f.now, folder, commit)
	}
	for folder := range 200 {
		offer(folder)
	}
	f.runUntil(f.now.Add(3 * time.Second))
	took = 0
	f.runUntil(f.now.Add(time.Minute))
	require.Less(t, took, 150*time.Millisecond)
}

func TestAnotherGatewaysCommitWaitsForNoShardHere(t *testing.T) {
	now, line, shard := time.Unix(1e9, 0), Line[int]{Limit: Deliveries()}, NewShard()
	for range 20 {
		line.Join(now, 0, &Ticket{Work: Work{Shard: shard, Ops: 1}})
	}
	require.Equal(t, 1, line.State(now).Shards)
	for range 2 {
		relayed := new(Ticket)
		line.Join(now, 0, relayed)
		require.True(t, relayed.Holds())
	}
}

func TestOnlyALinesOwnUnsentBytesShrinkIt(t *testing.T) {
	for unsent, shrinks := range map[int]bool{8 << 20: true, 1 << 30: false} {
		now, line, commit := time.Unix(1e9, 0), Line[int]{Limit: Deliveries()}, &Ticket{Work: Work{Bytes: 4 << 20}}
		line.Join(now, 0, commit)
		line.Sending(now, unsent, 300*time.Millisecond)
		require.Equal(t, shrinks, line.Size(now) < line.Floor/2)
	}
}

// These are the times of a crowded fleet after a fault. Admitting less shortens none of them.
func TestABacklogDrainsThroughAShardThatIsOnlySlow(t *testing.T) {
	const took, backlog = 300 * time.Millisecond, 2000
	// drain has the host stop the shard in the middle of every so many batches.
	drain := func(stallEvery time.Duration) (lasted time.Duration) {
		f := newFleet("")
		line, shard, left, began := &f.gateways[0].line, NewShard(), backlog, f.now
		for i := range backlog {
			commit := &Ticket{Work: Work{Shard: shard, Ops: 1}}
			commit.OnTurn = func() {
				f.after(took, func() {
					deciding := 10 * time.Millisecond
					if left, lasted = left-1, f.now.Sub(began); lasted/took%stallEvery == 0 {
						deciding = took
					}
					line.Commit(f.now, commit, deciding)
				})
			}
			line.Join(f.now, i%50, commit)
		}
		f.after(10*time.Second, func() {})
		f.runUntil(f.now.Add(10 * time.Second))
		require.Zero(t, left)
		return lasted
	}
	require.Equal(t, drain(backlog), drain(2))
}
