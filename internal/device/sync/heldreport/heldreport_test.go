package heldreport

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/control"
	"vouch/internal/wire"
)

// world is a device with one file, and servers that store lists as the control group does.
type world struct {
	held, unsent         bool
	refusal              error
	stored               *wire.HeldFiles
	changes              uint64
	asks, tells, accepts int
	teller               *Teller
	more                 uint32 // Files that it only counts.
	padding              int
	looks                int
	news                 chan struct{}
}

func (w *world) Held() *wire.HeldFiles {
	if w.looks++; !w.held {
		return &wire.HeldFiles{}
	}
	return &wire.HeldFiles{Count: 1 + w.more, Files: []*wire.HeldFile{{Path: []byte("f/frame" + strings.Repeat("s", w.padding)), Version: 1}}}
}

func (w *world) NextChange() <-chan struct{} { return w.news }

func (w *world) DecideHeld(*wire.HeldFile) error {
	if !w.held {
		return errors.New("it has changed")
	}
	w.accepts, w.held, w.unsent = w.accepts+1, w.refusal != nil, w.refusal == nil
	return w.refusal
}

func (w *world) Unsent(context.Context, string) (int, error) {
	if w.unsent {
		return 1, nil
	}
	return 0, nil
}

func (w *world) TellHeld(_ context.Context, told *wire.HeldFiles) (*wire.AcceptOrder, error) {
	if w.stored = control.MergeHeld(w.stored, told, 1); !told.Asking {
		w.tells++
	} else {
		w.asks++
	}
	return control.Ordered(w.stored.CloneVT()), nil
}

func (w *world) AccessChanges() uint64 { return w.changes }

func (w *world) order() {
	w.changes++
	w.stored.Files[0].Order = int64(w.changes)
}

func inWorld(t *testing.T, scenario func(w *world, pass func(time.Duration))) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{held: true, stored: &wire.HeldFiles{}}
		w.teller = New(w, w, slog.New(slog.DiscardHandler))
		pass := func(d time.Duration) {
			for range d / lookEvery {
				w.teller.tell(t.Context(), true)
				time.Sleep(lookEvery)
			}
		}
		pass(time.Second)
		scenario(w, pass)
	})
}

func TestAnAcceptedFileIsListedUntilItIsSent(t *testing.T) {
	inWorld(t, func(w *world, pass func(time.Duration)) {
		w.order()
		pass(5 * time.Minute)
		require.Len(t, control.Ordered(w.stored).Files, 1)
		w.unsent = false
		pass(time.Second)
		require.Zero(t, w.stored.Count)
		require.Equal(t, 1, w.accepts)
	})
}

func TestAnOrderThatFailsIsReportedAndCanBeGivenAgain(t *testing.T) {
	inWorld(t, func(w *world, pass func(time.Duration)) {
		w.refusal = errors.New("its journal is hot")
		w.order()
		pass(5 * time.Minute)
		require.Equal(t, "its journal is hot", w.stored.Files[0].Failure)
		require.Equal(t, 1, w.accepts)
		w.refusal = nil
		w.order()
		pass(time.Second)
		require.False(t, w.held)
	})
}

func TestALateCopyOfAListIsMendedAndThenAnIdleDeviceIsSilent(t *testing.T) {
	inWorld(t, func(w *world, pass func(time.Duration)) {
		late := w.stored
		w.held = false
		pass(time.Second)
		w.stored = late
		pass(time.Hour)
		require.Zero(t, w.stored.Count)
		require.Equal(t, 3, w.tells)
		require.Equal(t, 1, w.asks)
	})
}

func TestAnAcceptedFileStaysListedThroughARestart(t *testing.T) {
	inWorld(t, func(w *world, pass func(time.Duration)) {
		w.order()
		pass(time.Minute)
		w.teller = New(w, w, slog.New(slog.DiscardHandler))
		pass(time.Second)
		require.Len(t, control.Ordered(w.stored).Files, 1)
		w.unsent = false
		pass(time.Second)
		require.Zero(t, w.stored.Count)
	})
}

func TestALongListThatKeepsChangingIsPacedButAWaitAndAnOrderAreNot(t *testing.T) {
	inWorld(t, func(w *world, pass func(time.Duration)) {
		w.padding, w.tells = 40<<10, 0
		for range 60 {
			w.more++
			pass(time.Second)
		}
		require.Equal(t, 3, w.tells)
		w.teller.Tell(context.Background())
		require.EqualValues(t, 61, w.stored.Count)
		w.order()
		pass(time.Second)
		require.Equal(t, 1, w.accepts)
	})
}

func TestADeviceThatHoldsNothingSleepsUntilItChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{stored: &wire.HeldFiles{}, news: make(chan struct{})}
		go New(w, w, slog.New(slog.DiscardHandler)).Run(t.Context())
		time.Sleep(time.Minute)
		synctest.Wait()
		require.LessOrEqual(t, w.looks, 6)
		w.held = true
		close(w.news)
		time.Sleep(lookEvery)
		synctest.Wait()
		require.EqualValues(t, 1, w.stored.Count)
	})
}
