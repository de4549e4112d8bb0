package replica

import (
	"context"
	"sync"
	"time"

	"vouch/internal/meta/replica/store"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const offerPause = 20 * time.Millisecond

// SendSnapshot implements consensus.Effects.
func (g *group) SendSnapshot(to string, leaderTerm uint64) {
	r := g.run
	r.tasks.Go(func() {
		err := g.sendSnapshot(to, leaderTerm)
		if err != nil && r.ctx.Err() == nil {
			r.cfg.Logger.Info("cannot send a snapshot", "group", g.id, "to", to, "error", err)
		}
		r.act(func() {
			if g.replica.Status().Term == leaderTerm {
				g.replica.SnapshotSent(to, err == nil)
				g.touch()
			}
		})
	})
}

func (g *group) sendSnapshot(to string, leaderTerm uint64) error {
	r := g.run
	select {
	case r.sending <- struct{}{}:
		defer func() { <-r.sending }()
	case <-r.stopped:
		return r.ctx.Err()
	}
	if status := g.status.Load(); status.Term > leaderTerm {
		return g.unavailable()
	}
	// Not through view: a new leader may need to send this before it can catch up.
	g.replacing.RLock()
	export, err := r.store.Export(g.id, leaderTerm)
	g.replacing.RUnlock()
	if err != nil {
		return err
	}
	defer export.Close()
	var reading sync.Mutex
	defer reading.Lock() // For good: a late call must not touch the closed export.
	var mux rpc.Mux
	wire.NextRaftSnapshotChunk.Handle(&mux, func(context.Context, *rpc.Conn, *wire.Empty) (*wire.RaftSnapshotChunk, error) {
		if !reading.TryLock() {
			return nil, rpc.Errorf(rpc.Unavailable, "the snapshot is busy or has been withdrawn")
		}
		defer reading.Unlock()
		return export.Next()
	})
	conn, err := r.dial(to, &mux)
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = wire.OfferRaftSnapshot.Do(r.ctx, conn, export.Header)
	return err
}

func (g *group) receiveSnapshot(ctx context.Context, conn *rpc.Conn, header *wire.RaftSnapshotHeader) error {
	r := g.run
	if !r.join() {
		return g.unavailable()
	}
	defer r.tasks.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	snapshot, err := r.store.Import(header)
	if err == nil {
		err = pull(ctx, conn, wire.NextRaftSnapshotChunk, snapshot)
	}
	taken := false
	for decided := false; !decided && err == nil; {
		if !r.act(func() {
			g.offered = snapshot
			decided = g.replica.ReceiveSnapshot(conn.Peer().Name, header)
			taken, g.offered = g.offered == nil, nil
			g.touch()
		}) {
			return g.unavailable() // The next run sweeps up the files.
		}
		if !decided {
			time.Sleep(offerPause)
			err = ctx.Err()
		}
	}
	if !taken { // Otherwise it now belongs to the log writer.
		snapshot.Discard()
	}
	return err
}

// pull reads a whole state from the caller on conn.
func pull(ctx context.Context, conn *rpc.Conn, next rpc.Call[wire.Empty, wire.RaftSnapshotChunk], into *store.Import) (err error) {
	for last := false; !last && err == nil; {
		var chunk *wire.RaftSnapshotChunk
		if chunk, err = next.Do(ctx, conn, &wire.Empty{}); err == nil {
			last, err = chunk.Last, into.Add(chunk)
		}
	}
	return err
}
