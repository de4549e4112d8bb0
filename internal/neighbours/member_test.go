package neighbours

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func TestABlockComesFromTheServersOnce(t *testing.T) {
	inOffice(t, 12, func(t *testing.T, o *office) {
		block := newBlock()
		require.Less(t, o.get(block, o.devices[1:]...), time.Second)
		time.Sleep(time.Hour) // The ledger forgets.
		require.Less(t, o.get(block, o.devices[0]), time.Second)
		require.EqualValues(t, 1, o.fetched.Load())
	})
}

func TestAPoorSourceCostsARetryAndIsReported(t *testing.T) {
	for name, c := range map[string]struct {
		harm   func(*device)
		within time.Duration
		count  func(*wire.SourceFaults) uint64
	}{
		"lying":    {func(d *device) { d.liar.Events.Add(1) }, time.Second, (*wire.SourceFaults).GetWrong},
		"vanished": {func(d *device) { d.stop() }, time.Second, (*wire.SourceFaults).GetUnreachable},
		"slow":     {func(d *device) { d.giveTime.Store(int64(20 * time.Second)) }, 6 * time.Second, (*wire.SourceFaults).GetSlow},
	} {
		t.Run(name, func(t *testing.T) {
			inOffice(t, 2, func(t *testing.T, o *office) {
				source, first, second := o.devices[0], newBlock(), newBlock()
				o.get(first, source)
				o.get(second, source)
				c.harm(source)
				require.Less(t, o.get(first, o.devices[1]), c.within)
				require.Less(t, o.get(second, o.devices[1]), 10*roundTrip, "it is not waited for again")
				require.EqualValues(t, 4, o.fetched.Load())
				require.Positive(t, c.count(o.faultsOf(source)))
			})
		})
	}
}

// beg asks a source directly, as a client that does not stop when it is told to.
func beg(t *testing.T, source *rpc.Client, folder uint64, block *wire.Block) error {
	_, err := wire.SourceGet.Do(t.Context(), source, &wire.SiteWant{Folder: folder, Hash: block.Hash, Size: blockBytes, Pieces: 1})
	if conn, _ := source.Connect(t.Context()); err == nil {
		wire.SourceNews.Insist(conn, &wire.SiteNews{Taken: 1})
	}
	return err
}

func TestOnlyACurrentMemberIsGivenABlock(t *testing.T) {
	for name, cutOff := range map[string]bool{"the source hears": false, "the source is cut off": true} {
		t.Run(name, func(t *testing.T) {
			inOffice(t, 2, func(t *testing.T, o *office) {
				source, leaver, block := o.devices[0], o.devices[1], newBlock()
				o.get(block, source)
				source.Keep(wire.BlockKey{Folder: folder + 1, Hash: wire.Hash(block.Hash)}, block.Data)
				client := func(d rpc.Dialer) *rpc.Client {
					c := d.Client(source.source().Address, identity.Device, nil)
					t.Cleanup(c.Close)
					return c
				}
				member := client(leaver.dialer)
				require.Equal(t, rpc.Denied, rpc.CodeOf(beg(t, client(o.trust.Dialer(identity.Device, leaver.name)), folder, block)), "another key")
				require.Equal(t, rpc.Denied, rpc.CodeOf(beg(t, member, folder+1, block)), "another folder")
				require.NoError(t, beg(t, member, folder, block))

				leaver.removed.Store(true)
				source.cutOff.Store(cutOff)
				source.giveTime.Store(int64(gatewayLease))
				require.Error(t, beg(t, member, folder, block), "it asked in time, but the block was not ready")
				source.giveTime.Store(0)
				for range 5 {
					require.Error(t, beg(t, member, folder, block))
					time.Sleep(400 * time.Millisecond)
				}
			})
		})
	}
}

func TestAnAuthorGivesWhatItIsUploadingUnlessThatSlowsItsSave(t *testing.T) {
	inOffice(t, 2, func(t *testing.T, o *office) {
		author, reader := o.devices[0], o.devices[1]
		upload := func(lasts time.Duration) *wire.Block {
			block := newBlock()
			time.AfterFunc(lasts, author.Uploading(&wire.PutBlockRequest{Folder: folder, Blocks: []*wire.Block{block}}))
			return block
		}
		author.giveTime.Store(int64(50 * time.Millisecond))
		o.get(upload(time.Second), reader)
		o.get(upload(time.Second), reader)
		require.Zero(t, o.fetched.Load(), "the office's link is the narrow one")

		author.giveTime.Store(int64(500 * time.Millisecond))
		o.get(upload(time.Second), reader)
		o.fetched.Store(0) // It may stop within that block.
		o.get(upload(time.Second), reader)
		require.EqualValues(t, 1, o.fetched.Load(), "its own link is")

		time.Sleep(time.Minute)
		author.limited.Store(true)
		o.get(upload(time.Second), reader)
		require.EqualValues(t, 2, o.fetched.Load(), "its limit is")
	})
}

func TestEachFetchesAPatchOnlyIfThatCostsLessThanOneBlock(t *testing.T) {
	for patchBytes, whole := range map[int]int32{100: 0, blockBytes / 3: 1} {
		inOffice(t, 4, func(t *testing.T, o *office) {
			block, began := newBlock(), time.Now()
			var asking sync.WaitGroup
			for _, d := range o.devices {
				asking.Go(func() { d.ask(block, patchBytes) })
			}
			asking.Wait()
			require.Equal(t, whole, o.fetched.Load())
			require.Less(t, time.Since(began), time.Second)
		})
	}
}
