package blockclient

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

func TestAnAcknowledgmentNeedsTwoZonesByEveryRoute(t *testing.T) {
	block := numbered(1, 100)
	put := func(c *Client, ctx context.Context, folder, epoch uint64, _ []wire.Hash) ([]wire.Hash, error) { //nolint:revive // As a method has it.
		return nil, c.Put(ctx, folder, epoch, block)
	}
	for route, call := range map[string]func(*Client, context.Context, uint64, uint64, []wire.Hash) ([]wire.Hash, error){
		"Put": put, "Inherited": (*Client).Inherited, "Present": (*Client).Present, "Confirm": (*Client).Confirm, "Secure": (*Client).Secure,
	} {
		for _, c := range []struct {
			zones, states string
			saved         int // In so many zones.
		}{
			{"pppqqrr", "gggxxxx", 0},
			{"pppqqrr", "gggxaxx", 2},
			{"ppqrrrr", "ggazzzz", 2},
			{"ppqq", "ggxx", 1}, // With only two, saves could not go on otherwise.
		} {
			t.Run(route+" "+c.states, func(t *testing.T) {
				t.Parallel()
				client, servers := startHolders(t, block, c.states, strings.Split(c.zones, "")...)
				ctx, cancel := context.WithTimeout(t.Context(), callTimeout*9/10)
				defer cancel()
				missing, err := call(client, ctx, 1, 5, []wire.Hash{block.Hash})
				if c.saved == 0 {
					require.ErrorIs(t, err, ErrUnavailable)
					require.ErrorContains(t, client.CheckEnough(), "a save needs 2")
					return
				}
				require.NoError(t, err)
				require.Empty(t, missing)
				servers.mu.Lock()
				defer servers.mu.Unlock()
				zones := map[byte]bool{}
				for i, state := range servers.states {
					if state == 'g' {
						zones[c.zones[i]] = true
					}
				}
				require.Len(t, zones, c.saved)
			})
		}
	}
}

func TestADrainingZoneTakesASaveOnlyWhenAnotherIsLost(t *testing.T) {
	block := numbered(1, 100)
	client, servers := startHolders(t, block, "aaxxa", "p", "p", "q", "q", "r")
	cluster := client.Layout().Map.CloneVT()
	cluster.Servers[slices.IndexFunc(cluster.Servers, func(s *wire.Server) bool { return s.Zone == "r" })].State = wire.Server_DRAINING
	client.Layout = placement.Follow(func() *wire.ClusterMap { return cluster })
	require.NoError(t, client.Put(t.Context(), 1, 5, block))
	servers.mu.Lock()
	defer servers.mu.Unlock()
	require.EqualValues(t, 'g', servers.states[4])

	peers := peersIn("pqpqr")
	questions, _ := (&poll{zoned: true, ballots: []ballot{{unasked: peers[:4], lastResorts: peers[4:]}}}).next()
	require.False(t, slices.ContainsFunc(questions, func(q *question) bool { return q.to == peers[4] }))
}

func peersIn(zones string) (peers []*peer) {
	for _, zone := range zones {
		peers = append(peers, &peer{at: endpointOf(&wire.Server{Zone: string(zone)})})
	}
	return peers
}

// The order of the servers is whatever lag and failures have made it.
func TestAPollOutlastsAnyOneZoneInAnyOrder(t *testing.T) {
	for seed := range uint64(3000) {
		random, peers := rand.New(rand.NewPCG(seed, 0)), peersIn("ppppqqqrr")
		lost, silent := peers[random.IntN(len(peers))].at.zone, random.IntN(2) == 0
		random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
		lagging := peers[random.IntN(len(peers)):]
		p := pollOver(peers, 1)
		p.zoned, p.spares = true, func(to *peer) bool { return slices.Contains(lagging, to) }
		var waiting []*question
		stored := map[placement.Zone]bool{}
		for more, open := p.next(); open; more, open = p.next() {
			waiting = append(waiting, slices.DeleteFunc(more, func(q *question) bool { return silent && q.to.at.zone == lost })...)
			if len(waiting) == 0 {
				require.False(t, p.overdue, "seed %d waits for the silent zone", seed)
				p.overdue = true
				continue
			}
			i := random.IntN(len(waiting))
			if q := waiting[i]; q.to.at.zone == lost {
				q.err = errors.New("down")
			} else {
				q.states, stored[q.to.at.zone] = []wire.CopyState{wire.CopyState_GOOD}, true
			}
			p.count(waiting[i])
			waiting = slices.Delete(waiting, i, i+1)
		}
		require.True(t, p.confirmed(&p.ballots[0]), "seed %d", seed)
		require.Len(t, stored, 2, "seed %d", seed)
	}
}

func TestACrawlingLinkBetweenZonesCarriesOneCopy(t *testing.T) {
	block := numbered(1, 100)
	for states, want := range map[string]string{"aaa": "gga", "aza": "gzg"} {
		client, servers := startHolders(t, block, states, "p", "q", "r")
		client.storing.crawledAt.Store(new(time.Now()))
		require.NoError(t, client.Put(t.Context(), 1, 5, block))
		third := client.peer(client.Layout().Homes(placement.PartitionOf(block.Hash))[2])
		eventually(t, func() bool { return third.small.calls.Load() == 0 })
		servers.mu.Lock()
		require.Equal(t, want, string(servers.states))
		servers.mu.Unlock()
	}
}

func TestAStandInIsSentACopyOnlyIfItAddsAZone(t *testing.T) {
	block := numbered(1, 100)
	for down, want := range map[int]int{1: 3, 2: 2} {
		client, servers := startHolders(t, block, "aaaaaa", "p", "q", "r", "p", "q", "r")
		order := client.Layout().Order(placement.PartitionOf(block.Hash))
		for _, server := range []*wire.Server{order[2], order[5]}[:down] {
			client.peer(server).failedAt.Store(new(time.Now().Add(time.Hour)))
		}
		require.NoError(t, client.Put(t.Context(), 1, 5, block))
		for _, server := range order {
			eventually(t, func() bool { return client.peer(server).small.calls.Load() == 0 })
		}
		servers.mu.Lock()
		require.Equal(t, want, strings.Count(string(servers.states), "g"))
		servers.mu.Unlock()
	}
}
