package neighbours

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"vouch/internal/blocktree"
	"vouch/internal/identity"
	"vouch/internal/pacer"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const streamBytes = wire.MaxInlineBlockBytes + 100_001

// stream has devices fetch a new block, which takes so long on the office's link. It returns the bytes that crossed that.
func (o *office) stream(block *wire.Block, lasts time.Duration, devices ...*device) int {
	cutter := blocktree.NewCutter()
	link := rate.NewLimiter(rate.Limit(streamBytes/lasts.Seconds()), streamBytes)
	link.AllowN(time.Now(), streamBytes)
	var crossed atomic.Int64
	var getting sync.WaitGroup
	for _, d := range devices {
		get := func(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
			part := cutter.Cut(block, request.Part)
			crossed.Add(int64(len(part.Data)))
			return part, link.WaitN(ctx, len(part.Data))
		}
		d.Announced(&wire.Incoming{Folder: folder, Hash: block.Hash})
		getting.Go(func() {
			job := pacer.Job{Request: &wire.GetBlockRequest{Folder: folder, Hash: block.Hash, Size: streamBytes}, Get: get}
			got, _ := d.Get(o.t.Context(), job, func() func() { return func() {} })
			assert.Equal(o.t, wire.Hash(block.Hash), wire.Sum(got.GetData()), d.name)
		})
	}
	getting.Wait()
	return int(crossed.Load())
}

func TestANewBlockIsPassedOnAsItEnters(t *testing.T) {
	inOffice(t, 9, func(t *testing.T, o *office) {
		time.AfterFunc(time.Second/2, func() {
			idle := 0
			for _, d := range o.devices {
				if d.fromSite.Load() < streamBytes/4 {
					idle++
				}
			}
			assert.Equal(t, 1, idle, "only the one that brings it in")
		})
		require.Equal(t, streamBytes, o.stream(blockOf(streamBytes), 700*time.Millisecond, o.devices...))
	})
}

func TestAStreamSurvivesAnyOneMemberThatLies(t *testing.T) {
	for liar := range 4 {
		inOffice(t, 4, func(t *testing.T, o *office) {
			began := time.Now()
			o.devices[liar].liar.Events.Add(1)
			require.LessOrEqual(t, o.stream(blockOf(streamBytes), 300*time.Millisecond, o.devices...), 2*streamBytes)
			require.Less(t, time.Since(began), 3*time.Second)
		})
	}
}

// The leaver asks once and then says nothing, so only the check on each piece can stop it.
func TestAStreamStopsForAMemberThatIsRemoved(t *testing.T) {
	inOffice(t, 2, func(t *testing.T, o *office) {
		source, leaver, block := o.devices[0], o.devices[1], blockOf(streamBytes)
		leaver.stop()
		var passed atomic.Int32
		var mux rpc.Mux
		wire.SourceNews.Handle(&mux, func(*rpc.Conn, *wire.SiteNews) {})
		wire.SourcePass.Handle(&mux, func(*rpc.Conn, *wire.SitePieces) { passed.Add(1) })
		var streaming sync.WaitGroup
		streaming.Go(func() { o.stream(block, 20*time.Second, source) })
		time.Sleep(3 * time.Second)
		conn, err := leaver.dialer.Dial(t.Context(), source.source().Address, identity.Device, &mux)
		require.NoError(t, err)
		defer conn.Close()
		wire.SourceNews.Insist(conn, &wire.SiteNews{Notes: []*wire.SiteNote{
			{Folder: folder, Hash: block.Hash, Size: streamBytes, State: wire.SiteNote_WANTS, Stripe: math.MaxUint64},
		}})
		time.Sleep(2 * time.Second)
		leaver.removed.Store(true)
		time.Sleep(gatewayLease)
		assert.Positive(t, passed.Swap(0))
		streaming.Wait()
		require.Zero(t, passed.Load())
	})
}
