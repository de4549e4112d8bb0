package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleKeysAreForgotten(t *testing.T) {
	now, line := time.Unix(1e9, 0), Line[int]{Limit: Deliveries()}
	for key := range 100 {
		ticket := new(Ticket)
		line.Join(now, key, ticket)
		line.Leave(now, ticket)
	}
	line.Join(now.Add(4*memory), -1, new(Ticket))
	require.Len(t, line.shares, 1)
}

func TestThoseCatchingUpLeaveMostOfTheRoomToSaves(t *testing.T) {
	now, line := time.Unix(1e9, 0), Line[int]{Limit: Deliveries()}
	for key := range 1000 {
		line.Join(now, key, &Ticket{Work: Work{Bytes: 64 << 10, Rank: CatchingUp}})
	}
	require.InDelta(t, line.Floor/3, line.State(now).Held, 64<<10)
	save := &Ticket{Work: Work{Bytes: 4 << 20}}
	line.Join(now, -1, save)
	require.True(t, save.Holds())
}

func TestItTakesThreeLateDevicesToShrinkTheLimit(t *testing.T) {
	for devices := 1; devices <= 3; devices++ {
		now, line, receivers := time.Unix(1e9, 0), Line[int]{Limit: Deliveries()}, make([]Receiver, devices)
		for i := range 200 {
			sent := line.Send(now, 0, &receivers[i%devices], Work{Bytes: 512 << 10}, time.Minute)
			now = now.Add(400 * time.Millisecond)
			line.Arrive(now, sent, 0)
		}
		require.Equal(t, devices == 3, line.Size(now) < line.Floor)
		require.GreaterOrEqual(t, line.Size(now), line.Least)
		require.GreaterOrEqual(t, line.Size(now.Add(time.Minute)), line.Floor)
	}
}

// crowd has so many keys wait for 16 shards.
func crowd(keys int) (turn func()) {
	now, line, held := time.Unix(1e9, 0), &Line[int]{Limit: Deliveries()}, []func(){}
	var shards [16]*Shard
	for i := range shards {
		shards[i] = NewShard()
	}
	var join func(key int)
	join = func(key int) {
		t := &Ticket{Work: Work{Bytes: 4 << 10, Shard: shards[key%len(shards)], Ops: 1}}
		t.OnTurn = func() { held = append(held, func() { line.Leave(now, t); join(key) }) }
		line.Join(now, key, t)
	}
	for key := range keys {
		join(key)
	}
	return func() {
		first := held[0]
		held, now = held[1:], now.Add(time.Millisecond)
		first()
		line.State(now)
	}
}

func BenchmarkTurn(b *testing.B) {
	for _, keys := range []int{1, 300, 3000, 10_000} {
		b.Run(fmt.Sprint(keys), func(b *testing.B) {
			for turn := crowd(keys); b.Loop(); {
				turn()
			}
		})
	}
}
