package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"vouch/internal/blockcodec"
	"vouch/internal/gateway"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestADeviceThatIsBehindGetsNewsWithoutContentAndSlowsNobody(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const saves = 40
		c := startCluster(t, gateway.Limits{})
		author, slow := c.join("author", wire.Permission_WRITE, 0), c.join("slow", wire.Permission_READ, 0)
		author.save(random(10))
		slow.hears(1)
		slow.gate.Lock()
		var last []byte
		for range saves {
			last = random(512 << 10)
			author.save(last)
		}
		author.hears(saves + 1)
		slow.gate.Unlock()
		log := slow.hears(saves + 1)
		slow.locked(func() { require.LessOrEqual(t, wire.DataBytes(slow.inline...), 5<<20) })
		require.Equal(t, last, slow.download(log[saves]))
		require.Zero(t, c.gateways[0].count("fallbacks_total"))
	})
}

// crowd joins members to the second gateway, and returns once each has heard of the first save.
func (c *cluster) crowd(count int) (members []*device) {
	for i := range count {
		members = append(members, c.join(fmt.Sprint("member", i), wire.Permission_READ, 1))
		members[i].hears(1)
	}
	return members
}

func TestCommitsOnAnyGatewayWaitForAFullLinkAndOtherFoldersDoNot(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const members, writers, saves, size = 18, 8, 5, 256 << 10
		c := startCluster(t, gateway.Limits{})
		author := c.join("author", wire.Permission_WRITE, 0)
		author.save(random(10))
		crowd, full := c.crowd(members), rate.NewLimiter(16<<20, packetBytes)
		elsewhere := c.beside("quiet")
		other := elsewhere.join("other", wire.Permission_WRITE, 1)
		for _, member := range crowd {
			member.cable.speed.Store(full)
		}
		saving := saveMany(saves, size, slices.Repeat([]*device{author}, writers)...)
		c.eventually(func() bool { return c.gateways[1].count("commits_in_line") > 0 })
		other.save(random(10))
		require.Less(t, c.head(), uint64(1+writers*saves), "the quiet folder waited for the busy one")
		for acknowledged := 0; acknowledged < writers*saves; time.Sleep(50 * time.Millisecond) {
			acknowledged = int(c.head()) - 1
			undelivered := acknowledged * size * members
			for _, member := range crowd {
				undelivered -= int(member.cable.received.Load())
			}
			require.Less(t, undelivered, 64<<20, "of 180 MiB")
		}
		require.NoError(t, saving.Wait())
		for _, member := range crowd {
			member.download(member.hears(1 + writers*saves)[writers*saves])
		}
		require.Zero(t, c.gateways[1].count("block_reads_total"))
	})
}

func TestFrozenMembersDoNotHoldAFolderForLong(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const saves = 300
		c := startCluster(t, gateway.Limits{})
		author := c.join("author", wire.Permission_WRITE, 0)
		author.save(random(10))
		crowd := c.crowd(18)
		for _, member := range crowd {
			member.gate.Lock()
		}
		for range saves {
			author.save(random(64 << 10))
		}
		require.LessOrEqual(t, c.gateways[1].count("held_seconds_total"), 8, "they count for 4 s, once")
		for _, member := range crowd {
			member.gate.Unlock()
			member.hears(1 + saves)
		}
	})
}

func TestContentCrossesASlowLinkBetweenGatewaysOnce(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const writers, saves, size = 8, 4, 512 << 10
		c := startCluster(t, gateway.Limits{})
		author, reader := c.join("author", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 1)
		author.save(random(10))
		reader.hears(1)
		c.gateways[0].upstream.slowTo.Store(&c.gateways[1].address)
		c.gateways[0].upstream.speed.Store(rate.NewLimiter(8<<20, packetBytes))
		require.NoError(t, saveMany(saves, size, slices.Repeat([]*device{author}, writers)...).Wait())
		for _, revision := range reader.hears(1 + writers*saves)[1:] {
			reader.download(revision)
		}
		require.Zero(t, c.gateways[1].count("block_reads_total"))
		require.Less(t, reader.cable.received.Load(), int64(writers*saves*size*11/10))
	})
}

func TestASilentGatewayIsPassedOver(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		author, reader := c.join("author", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 1)
		author.save(random(10))
		reader.hears(1)
		c.gateways[0].upstream.stall(func(address string) bool { return address == c.gateways[1].address })
		data := random(1000)
		for range 200 { // If each waited for it, these would take far longer than the test may.
			author.save(data)
		}
		require.Equal(t, data, reader.download(reader.hears(201)[200]))
	})
}

func TestAnUpdateCarriesItsSmallestBlocksAndNoneThatItReplaces(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		author, reader := c.join("author", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 0)
		author.save(nil)
		reader.hears(1)
		request := &wire.CommitRequest{}
		for _, size := range []int{1 << 20, 1 << 20, 1 << 20, 100, 200} {
			data := random(size)
			request.Ops, request.Blocks = append(request.Ops, author.create(data)), append(request.Blocks, blockcodec.Encode(wire.Sum(data), data))
		}
		first, second := request.Ops[3], request.Ops[4]
		second.Verb, second.File, second.Place, second.Parent = wire.Op_WRITE, first.File, first.Place, first.Id
		require.NoError(t, author.insist(request))
		reader.hears(6)
		reader.locked(func() {
			require.Len(t, reader.inline, 2)
			require.Equal(t, 200+1<<20, wire.DataBytes(reader.inline...))
		})
	})
}

func TestAHeavyFolderLeavesRoomForOthersCommits(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const commits = 40
		c := startCluster(t, gateway.Limits{Commits: commits})
		d, other, g := c.join("writer", wire.Permission_WRITE, 0), c.beside("quiet").join("other", wire.Permission_WRITE, 0), c.gateways[0]
		g.upstream.stall(func(address string) bool {
			return slices.ContainsFunc(c.servers, func(s *wire.Server) bool { return s.Role == "block" && s.Address == address })
		})
		first := d.saveUnoffered(commits / 2)
		c.eventually(func() bool { return g.count("commits_in_flight") == commits/2 })
		time.Sleep(time.Second)
		rest := d.saveUnoffered(commits)
		c.eventually(func() bool { return g.count("refusals_total") >= commits })
		once, err := wire.GatewayCommit.Do(c.ctx, c.raw(other.dialer), &wire.CommitRequest{Folder: other.cluster.folder, Ops: []*wire.Op{other.create(nil)}})
		require.NoError(t, applied(once.GetOutcomes(), err))
		g.upstream.stalled.Store(nil)
		require.NoError(t, first.Wait())
		require.NoError(t, rest.Wait())
		d.hears(commits + commits/2)
	})
}

func TestACrowdFetchesALargeBlockAFewAtATime(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const members = 24
		c := startCluster(t, gateway.Limits{})
		hash := c.join("author", wire.Permission_WRITE, 0).save(random(wire.BlockSize)).Content.BlockHash(0)
		crowd, full := c.crowd(members), rate.NewLimiter(16<<20, packetBytes)
		fetched := make(chan error, members)
		for _, member := range crowd {
			member.cable.speed.Store(full)
			go func() {
				_, err := member.Fetch(c.ctx, c.folder, hash, wire.BlockSize)
				fetched <- err
			}()
		}
		require.NoError(t, <-fetched)
		var carried int64
		for _, member := range crowd {
			carried += member.cable.received.Load()
		}
		require.Less(t, carried, int64(members*wire.BlockSize/2), "they shared the link all at once")
		full.SetLimit(rate.Inf)
		for range members - 1 {
			require.NoError(t, <-fetched)
		}
		require.Equal(t, 1, c.gateways[1].count("block_reads_total"))
	})
}

func TestCommitsOnTwoGatewaysDoNotKeepEachOtherWaiting(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const members = 20
		c := startCluster(t, gateway.Limits{})
		var authors []*device
		for i := range members {
			authors = append(authors, c.join(fmt.Sprint("member", i), wire.Permission_WRITE, i%2))
		}
		// Each takes all of its folder's room on both.
		require.NoError(t, saveMany(1, 1<<20, slices.Repeat(authors, 3)...).Wait())
		require.Zero(t, c.gateways[0].count("refusals_total")+c.gateways[1].count("refusals_total"))
	})
}
