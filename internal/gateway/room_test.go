package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/gateway"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestADeviceThatNeverCommitsIsHeldToTheQuota(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		c.eventually(func() bool { // The servers have just met, and may not know each other's formats.
			return c.admin.ChangeUsage(c.ctx, &wire.UsageCommand{Folder: c.folder, Quota: new(uint64(10_000))}) == nil
		})
		d := c.join("broken", wire.Permission_WRITE, 0)
		encode := func(data []byte) []*wire.Block { return []*wire.Block{blockcodec.Encode(wire.Sum(data), data)} }
		taken := func(send func(data []byte) error) (blocks int) {
			for ; blocks < 50; blocks++ {
				if err := send(random(1000)); err != nil {
					require.Equal(t, wire.OverQuota, wire.DeferralIn(err).GetReason(), "%v", err)
					break
				}
			}
			require.NoError(t, c.admin.ChangeUsage(c.ctx, &wire.UsageCommand{Folder: c.folder, ForgetUploadsAfterNs: new(int64)}))
			return blocks
		}
		require.Equal(t, 10, taken(func(data []byte) error {
			return d.Put(c.ctx, &wire.PutBlockRequest{Folder: c.folder, Blocks: encode(data)})
		}))
		require.Equal(t, 11, taken(func(data []byte) error {
			op := d.create(data)
			op.Place.Directory = 77 // The shard refuses it, after its block is stored. Only the first goes unasked.
			_, err := d.SendCommit(c.ctx, &wire.CommitRequest{Folder: c.folder, Ops: []*wire.Op{op}, Blocks: encode(data)})
			return err
		}))

		_, err := c.join("stranger", wire.Permission_NONE, 0).Usage(c.ctx, &wire.UsageRequest{Folders: []uint64{c.folder}})
		require.Equal(t, rpc.Denied, rpc.CodeOf(err))
	})
}

func TestALateCopyOfARefusedCommitIsNotTakenOnceNothingRefusesIt(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		setQuota := func(bytes uint64) bool {
			return c.admin.ChangeUsage(c.ctx, &wire.UsageCommand{Folder: c.folder, Quota: &bytes}) == nil
		}
		d, ticket := c.join("laptop", wire.Permission_WRITE, 0), uint64(0)
		for range 2 { // The shard refuses the first, and the gateway the second.
			data := random(1000)
			op := d.create(data)
			send := func(ticket uint64) (*wire.CommitReply, error) {
				blocks := []*wire.Block{blockcodec.Encode(wire.Sum(data), data)}
				return d.SendCommit(c.ctx, &wire.CommitRequest{Folder: c.folder, Ops: []*wire.Op{op}, Blocks: blocks, Ticket: &ticket})
			}
			c.eventually(func() bool { return setQuota(100) })
			_, err := send(ticket)
			require.Equal(t, wire.OverQuota, wire.DeferralIn(err).GetReason())
			require.True(t, setQuota(10_000))

			head := c.head()
			late, err := send(ticket)
			require.NoError(t, err)
			require.Empty(t, late.Outcomes)
			require.Equal(t, head, c.head())

			ticket = late.Ticket
			meant, err := send(ticket)
			require.NoError(t, err)
			require.Len(t, meant.Outcomes, 1)
		}
	})
}
