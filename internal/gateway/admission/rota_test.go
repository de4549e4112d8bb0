package admission

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// mayGo is the rule for one ticket, which the rotas must agree with.
func (l *Line[K]) mayGo(now time.Time, t *Ticket) bool {
	size := l.Size(now)
	if t.inLine == nil || t.inQueue.Prev() != nil || t.share.held >= size/mostHeld {
		return false
	} else if t.Shard == nil {
		return t.Rank != CatchingUp || l.catchingUp < size/mostCatchingUp
	}
	room := t.Shard.size(now)
	if t.share.held == 0 && l.keys <= fewKeys {
		room += t.Shard.limit.Floor
	}
	return t.Shard.held < room && !slices.ContainsFunc(t.Relays, func(r Relay) bool { return !l.fitsPeer(now, r.To, t) })
}

func TestTheRotasFindWhatASearchOfEveryTicketWould(t *testing.T) {
	for seed := range uint64(20) {
		random, now, line := rand.New(rand.NewPCG(seed, 0)), time.Unix(1e9, 0), Line[int]{Limit: Deliveries()}
		keys, shards, peers := 1+random.IntN(100), []*Shard{NewShard(), NewShard()}, []*Peer{NewPeer(), NewPeer(), NewPeer()}
		var debts []*Debt
		var tickets []*Ticket
		for range 1000 {
			now = now.Add(time.Millisecond)
			switch key, action := random.IntN(keys), random.IntN(10); {
			case action == 0 && len(debts) > 0:
				line.Settle(now, debts[0], true)
				debts = debts[1:]
			case action == 1 && len(tickets) > 0:
				if sending := tickets[random.IntN(len(tickets))]; sending.Holds() {
					debts = append(debts, line.Owe(now, sending, Relay{peers[random.IntN(3)], 1 << random.IntN(24)}))
				}
			case action < 4 && len(tickets) > 0:
				leaving := tickets[random.IntN(len(tickets))]
				line.Leave(now, leaving)
				tickets = without(tickets, leaving)
			default:
				work := Work{Bytes: 1 << random.IntN(24), Rank: Rank(random.IntN(3))}
				if work.Rank == Offered && random.IntN(4) > 0 {
					work.Shard = shards[key%2]
					for _, p := range peers[random.IntN(4):] {
						work.Relays = append(work.Relays, Relay{p, 1 << random.IntN(24)})
					}
				}
				tickets = append(tickets, &Ticket{Work: work})
				line.Join(now, key, tickets[len(tickets)-1])
			}
			next := line.next(now, line.Size(now))
			require.True(t, next == nil || line.mayGo(now, next), seed)
			for _, other := range tickets {
				if line.mayGo(now, other) {
					require.NotNil(t, next, seed)
					promised, otherPromised := next.Rank == Promised, other.Rank == Promised
					require.True(t, promised && !otherPromised || promised == otherPromised && next.share.lightAt <= other.share.lightAt, seed)
				}
			}
		}
		for _, leaving := range tickets {
			line.Leave(now, leaving)
		}
		for _, d := range debts {
			line.Settle(now, d, false)
		}
		for _, p := range peers {
			require.Zero(t, p.held+len(p.accounts)+line.committing, seed)
		}
	}
}

func TestACrowdThatWaitsForRoomIsPassedOverAtOnce(t *testing.T) {
	now, line, shard := time.Unix(1e9, 0), Line[int]{Limit: Deliveries()}, NewShard()
	for key := range 10_000 {
		line.Join(now, key, &Ticket{Work: Work{Shard: shard}})
	}
	asked := 0
	require.NotNil(t, shard.waiting.pick(0, nil, func(*Ticket) bool { asked++; return true }))
	require.Equal(t, 1, asked)
}
