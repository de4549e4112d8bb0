package files_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/sync/locks"
	"vouch/internal/wire"
)

// lockByHand gives a device a person's lock on a revision's file, and returns what `lock` then waits for.
func (m *member) lockByHand(head *wire.Revision) *wire.AwaitRequest {
	m.ReviseLocks(folderID, func(table *locks.Table) []locks.Change {
		table.Recall(&wire.Lock{Id: 1, File: head.File, Place: head.Place, Device: m.name})
		return nil
	})
	return &wire.AwaitRequest{Folder: folderID, File: head.File, Seq: head.Seq}
}

func TestALockKeepsOnlyWhatIsWholeOrFits(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, film := s.join("a"), s.join("b"), noise(1, 3*wire.BlockSize)
		r := a.rig()
		r.free.Store(5 * megabyte)
		b.write("film", film)
		settle(b, a)
		head := a.lockByHand(s.revisions()[0])
		require.ErrorIs(t, a.AwaitHead(t.Context(), head, true), syscall.ENOSPC)
		require.True(t, a.read("film") == film)
		time.Sleep(time.Minute)
		usage, err := a.Usage(a.full("film"))
		require.NoError(t, err)
		require.Zero(t, usage.Stored)

		r.free.Store(150 * megabyte)
		time.Sleep(10 * time.Minute)
		require.True(t, a.isWhole("film"))
		r.free.Store(5 * megabyte)
		freed, err := a.Evict(a.full("film"), nil)
		require.NoError(t, err)
		require.Zero(t, freed)
	})
}

func TestAPinKeepsOnlyWhatIsWholeOrFits(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, film := s.join("a"), s.join("b"), noise(1, 3*wire.BlockSize)
		r := a.rig()
		r.free.Store(5 * megabyte)
		b.write("film", film)
		settle(b, a)
		require.ErrorIs(t, a.Pin(t.Context(), a.full("film"), nil), syscall.ENOSPC)
		require.True(t, a.read("film") == film)
		time.Sleep(time.Minute)
		usage, err := a.Usage(a.full("film"))
		require.NoError(t, err)
		require.Zero(t, usage.Stored)

		r.free.Store(150 * megabyte)
		time.Sleep(10 * time.Minute)
		r.free.Store(5 * megabyte)
		a.SetBudget(1)
		time.Sleep(10 * time.Minute)
		require.True(t, a.isWhole("film"))
	})
}

func TestALockDoesNotWaitForARevisionThatDoesNotFit(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		r := a.rig()
		b.write("film", "short")
		settle(b, a)
		r.free.Store(11 * megabyte)
		b.write("film", noise(1, 3*wire.BlockSize))
		b.wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, a.AwaitHead(ctx, a.lockByHand(s.revisions()[1]), true), syscall.ENOSPC)
	})
}
