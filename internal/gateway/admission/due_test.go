package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACrowdThatReturnsToAFloodIsServedInTimeOrElseGivesWay(t *testing.T) {
	for _, backlog := range []time.Duration{7 * time.Second, 20 * time.Second} { // Of the link's whole time.
		f := newFleet("links")
		g, due, left := &f.gateways[0], f.now.Add(10*time.Second), int(backlog/f.gateways[0].link.each)
		saves := map[int]int{} // By seconds until then.
		send := func(key int, work Work, then func()) {
			ticket := &Ticket{Work: work}
			ticket.OnTurn = func() { f.serve(&g.link, func() { g.line.Leave(f.now, ticket); then() }) }
			g.line.Join(f.now, key, ticket)
		}
		for folder := range 200 {
			var save func()
			save = func() { saves[int(due.Sub(f.now).Seconds())]++; send(folder, Work{Bytes: saveBytes}, save) }
			save()
		}
		for i := range left {
			send(-1-i%8, Work{Bytes: saveBytes, Rank: CatchingUp, Due: due}, func() { left-- })
		}
		f.runUntil(due)
		require.Equal(t, backlog < 10*time.Second, left == 0, backlog)
		f.runUntil(due.Add(3 * time.Second))
		for _, second := range []int{8, -2} {
			require.Greater(t, saves[second], int(time.Second/g.link.each)/2, backlog)
		}
	}
}

func TestAKeyIsNoLongerBusyOnceACommitHasNotWaited(t *testing.T) {
	now, line, shard := time.Unix(1e9, 0), Line[int]{Limit: Deliveries()}, NewShard()
	first, second, third := &Ticket{Work: Work{Shard: shard, Bytes: line.Floor}}, &Ticket{Work: Work{Shard: shard}}, &Ticket{Work: Work{Shard: shard}}
	line.Join(now, 0, first)
	line.Join(now, 0, second)
	now = now.Add(2 * busyAfter)
	line.Leave(now, first)
	require.True(t, line.Busy(now, 0))
	line.Join(now, 0, third)
	require.False(t, line.Busy(now, 0))
}
