package locks

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

var theFile = File{Folder: 1, ID: 2, Place: &wire.Place{Directory: 1, Name: []byte("a")}}

// world is the servers and the files of a device named "me", with one file.
type world struct {
	*Keeper
	mu       sync.Mutex
	lock     *wire.Lock
	version  uint64
	silent   bool // The servers do not answer, though the device is connected.
	lagging  bool // The head does not arrive.
	table    Table
	standing Standing
}

func inWorld(t *testing.T, scenario func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{Keeper: NewKeeper("me"), standing: Standing{Exists: true, Known: true}}
		w.Start(w, w)
		defer w.Stop()
		scenario(t, w)
	})
}

func (w *world) do(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

func (w *world) heldAfter(pause time.Duration) (held bool) {
	time.Sleep(pause)
	w.do(func() { held = w.lock != nil })
	return held
}

func (w *world) blockIf(ctx context.Context, flag *bool) error {
	var blocked bool
	if w.do(func() { blocked = *flag }); blocked {
		<-ctx.Done()
	}
	return ctx.Err()
}

// set needs w.mu held.
func (w *world) set(lock *wire.Lock) *wire.LockNews {
	w.lock, w.version = lock, w.version+1
	if lock == nil {
		return &wire.LockNews{Summary: &wire.LockSummary{Version: w.version}, Ended: []*wire.Place{theFile.Place}}
	}
	return &wire.LockNews{Summary: &wire.LockSummary{Version: w.version, Count: 1}, Begun: []*wire.Lock{lock}}
}

func (w *world) Lock(ctx context.Context, r *wire.LockRequest) (reply *wire.LockReply, err error) {
	if err := w.blockIf(ctx, &w.silent); err != nil {
		return nil, err
	}
	w.do(func() {
		var lock *wire.Lock
		if r.Verb == wire.LockRequest_TAKE {
			lock = &wire.Lock{Id: w.version + 1, Device: "me", Place: theFile.Place, File: theFile.ID, Automatic: r.Automatic}
		}
		reply = &wire.LockReply{News: w.set(lock), Lock: lock}
	})
	return reply, nil
}

func (w *world) Locks(context.Context, *wire.LocksRequest) (*wire.LocksReply, error) {
	return nil, errors.New("no news was missed")
}

func (w *world) LockSummaries(context.Context, []uint64) (summaries map[uint64]*wire.LockSummary, _ error) {
	w.do(func() {
		summaries = map[uint64]*wire.LockSummary{1: {Version: w.version, Count: uint32(w.table.Len())}}
	})
	return summaries, nil
}

func (w *world) Offline() error { return nil }

func (w *world) ReviseLocks(_ uint64, revise func(*Table) []Change) {
	w.do(func() { revise(&w.table) })
}

func (w *world) Standing(f File) (s Standing) {
	w.do(func() { s = w.standing; s.Lock = w.table.Of(f.ID, f.Place) })
	return s
}

func (w *world) AwaitHead(ctx context.Context, _ *wire.AwaitRequest, _ bool) error {
	return w.blockIf(ctx, &w.lagging)
}

func (w *world) open(t *testing.T) {
	opened, err := w.Open(t.Context(), theFile)
	require.NoError(t, err)
	w.do(func() { w.standing.Open = true })
	opened()
}

func TestAnAutomaticLockLastsUntilTheSaveIsAcknowledged(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.open(t)
		for _, next := range []Standing{{Drafted: true}, {Unsent: true}, {}} {
			require.True(t, w.heldAfter(time.Minute))
			w.do(func() { w.standing = next })
		}
		require.True(t, w.heldAfter(linger/2))
		require.False(t, w.heldAfter(2*linger))
		w.Stop()
		require.Empty(t, w.tended, "nothing runs for a folder without work")
		require.Empty(t, w.lost)
	})
}

func TestAnOpenGoesAheadIfTheServersAreSilent(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.silent = true
		began := time.Now()
		w.open(t)
		require.Equal(t, askPatience, time.Since(began))
		require.Len(t, w.Problems(), 1)
		require.False(t, w.heldAfter(time.Minute))
		w.open(t) // The keeper's own attempts do not hold it up for long.
		w.do(func() { w.silent = false })
		require.True(t, w.heldAfter(time.Minute))
		require.Empty(t, w.Problems())
	})
}

func TestNobodyStartsFromAnOldRevision(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.lagging = true
		_, err := w.Open(t.Context(), theFile)
		require.ErrorIs(t, err, ErrNotShown)
		_, err = w.Open(t.Context(), theFile) // While the first one's lock lingers.
		require.ErrorIs(t, err, ErrNotShown)
		require.False(t, w.heldAfter(2*linger))

		w.do(func() { w.lagging, w.standing.Behind = false, true })
		require.ErrorContains(t, w.Take(t.Context(), theFile), "a newer revision is waiting")
		require.False(t, w.heldAfter(0))
	})
}

func TestUnlockingWaitsForSaves(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		require.NoError(t, w.Take(t.Context(), theFile))
		for why, standing := range map[string]Standing{"still being written": {Drafted: true}, "no room": {Unsent: true, Deferred: "no room"}} {
			w.do(func() { w.standing = standing })
			_, err := w.Release(t.Context(), theFile)
			require.ErrorContains(t, err, why)
		}
		w.do(func() { w.standing = Standing{Unsent: true} })
		go func() { _, _ = w.Release(t.Context(), theFile) }()
		require.True(t, w.heldAfter(time.Minute))
		w.do(func() { w.standing.Unsent = false })
		require.False(t, w.heldAfter(time.Second))
	})
}

func TestALockThatComesAfterItsCommandFailedIsGivenBack(t *testing.T) {
	fails := func(t *testing.T, w *world) {
		w.do(func() { w.silent = true })
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Error(t, w.Take(ctx, theFile))
		w.do(func() { w.silent = false })
	}
	inWorld(t, func(t *testing.T, w *world) {
		fails(t, w)
		time.Sleep(time.Minute)
		late, _ := w.Lock(t.Context(), &wire.LockRequest{})
		w.Hear(theFile.Folder, late.News)
		require.False(t, w.heldAfter(time.Minute))
		require.Empty(t, w.Problems())

		require.NoError(t, w.Take(t.Context(), theFile))
		require.True(t, w.heldAfter(time.Minute))
		fails(t, w)
		w.Connected(theFile.Folder)
		w.Opened(theFile)
		require.True(t, w.heldAfter(time.Minute), "a lock from before the failure stays")
	})
}
