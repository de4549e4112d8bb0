package light

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"vouch/internal/blocktree"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Office is the light devices of one site in one process. The zero value is ready.
type Office struct{ devices sync.Map }

// given remembers which blocks a device has had, and makes them again for its neighbours.
type given struct {
	blocks  *Blocks
	keys    sync.Map     // With their sizes.
	address atomic.Value // Where it last listened.
}

func (g *given) Has(key wire.BlockKey) bool {
	_, has := g.keys.Load(key)
	return has
}

// opened spares the devices of a process from each making the same blocks again.
var opened, _ = lru.New[wire.BlockKey, func() *blocktree.Partial](256) // The size is positive.

func (g *given) Open(key wire.BlockKey) *blocktree.Partial {
	if !g.Has(key) {
		return nil
	}
	open, found := opened.Get(key)
	if !found {
		open = sync.OnceValue(func() *blocktree.Partial { return blocktree.Whole(key.Hash, g.blocks.remake(key.Hash)) })
		opened.Add(key, open)
	}
	return open()
}

func (g *given) Keep(key wire.BlockKey, data []byte) {
	if _, known := g.blocks.find(key.Hash); !known {
		g.blocks.Hold(data)
	}
	g.keys.Store(key, uint32(len(data)))
}

func (d *Device) listen(address string) (listener net.Listener, _ error) {
	err := d.Within(func() (err error) { listener, err = net.Listen("tcp", address); return err })
	if err == nil {
		d.given.address.Store(listener.Addr().String())
		d.Office.devices.Store(d, true)
	}
	return listener, err
}

func (d *Device) dialNeighbour(ctx context.Context, address string) (conn net.Conn, _ error) {
	err := d.Within(func() (err error) { conn, err = rpc.DialTCP(ctx, address); return err })
	return conn, err
}

// begOfNeighbour asks one for a piece of any block of a folder, with no gateway's leave.
func (d *Device) begOfNeighbour(ctx context.Context, folder uint64) (*wire.Block, error) {
	for other := range d.Office.devices.Range {
		g := &other.(*Device).given
		for held, size := range g.keys.Range {
			if key := held.(wire.BlockKey); key.Folder == folder && other != d && !other.(*Device).member(folder).leaving.Load() {
				dialer := rpc.Dialer{Credentials: d.Dialer.Credentials, Network: d.dialNeighbour}
				source := dialer.Client(g.address.Load().(string), identity.Device, nil)
				defer source.Close()
				_, err := wire.SourceGet.Do(ctx, source, &wire.SiteWant{Folder: folder, Hash: key.Hash[:], Size: size.(uint32), Pieces: 1})
				return nil, err
			}
		}
	}
	return nil, rpc.Errorf(rpc.NotFound, "no neighbour has a block of that folder")
}
