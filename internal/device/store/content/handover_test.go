package content

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/store/record"
	"vouch/internal/wire"
)

func (r *rig) heardOfFlip() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.damage, func(d Damage) bool { return errors.Is(d.Err, ErrFlipped) })
}

// A flip may cost a save, if it reaches the only copy. It never changes what is sealed.
func TestAFlipInABufferIsNeverSealed(t *testing.T) {
	for name, c := range map[string]struct{ size, cut, offset, length int }{
		"an edit of one page":     {700, 700, 300, 10},
		"an edit of a small file": {20_000, 20_000, 5000, 100},
		"an edit in place":        {330_000, 330_000, 6000, 9000},
		"an append":               {330_000, 330_000, 330_000, 100},
		"a write past the end":    {330_000, 330_000, 345_000, 100},
		"a cut":                   {330_000, 303_000, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			flips, sealed, caught := 0, 0, 0
			for chance, more := 1, true; more; chance++ {
				for seed := range uint64(4) {
					r := newRig(t, 100*uint64(chance)+seed)
					old, added := r.data(c.size), r.data(c.length)
					base := r.stored(old)
					r.ram.FlipAt(chance)
					d, err := r.Edit(someName, base)
					require.NoError(t, err)
					var v *Version
					if err = errors.Join(d.Truncate(r.ctx, int64(c.cut)), d.WriteAt(r.ctx, added, int64(c.offset))); err == nil {
						v, err = d.Seal()
					}
					if more = r.ram.Heal(); more {
						flips++
					}
					if err == nil && !v.Unhashed() {
						require.True(t, contentOf(overwritten(old[:c.cut], added, c.offset)).EqualVT(v.Manifest().Content), "chance %d", chance)
						if sealed++; r.heardOfFlip() {
							caught++
						}
					}
				}
			}
			t.Logf("%d flips, %d saves sealed, %d of them after a report", flips, sealed, caught)
			require.Greater(t, sealed, flips/2)
			require.NotZero(t, caught)
		})
	}
}

// Sums that vouched for it would let the next edit publish it.
func TestADownloadNeverVouchesForAFlip(t *testing.T) {
	r := newRig(t, 1)
	old := r.data(blockSize + 3*pageSize)
	data := overwritten(overwritten(old, r.data(10), blockSize), r.data(10), blockSize+2*pageSize)
	base, want := r.stored(old), r.publish(data)
	r.cfg.Fetch = func(context.Context, Name, wire.Hash, int) ([]byte, error) {
		arrived := slices.Clone(data[blockSize:])
		r.ram.FlipIn(arrived[2*pageSize:]) // As the first changed page is stored.
		return arrived, nil
	}
	_, err := r.Download(r.ctx, someName, want, base, nil)
	require.ErrorIs(t, err, ErrFlipped)
}

func TestAFlipInTheRecordIsNeverSealed(t *testing.T) {
	for name, flip := range map[string]func(*record.Layout){
		"a size that is whole pages":     func(l *record.Layout) { l.Size ^= 4 * pageSize },
		"a page that is taken for older": func(l *record.Layout) { l.Blocks[0][0] ^= byte(record.SideA) },
		"how much it inherits":           func(l *record.Layout) { l.Inherited ^= 64 * pageSize },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			d := r.edit(r.stored(r.data(100*pageSize)), r.data(pageSize), 0)
			flip(d.v.state.Current)
			require.NoError(t, d.WriteAt(r.ctx, r.data(pageSize), pageSize), "a later change must not hide it")
			_, err := d.Seal()
			require.ErrorIs(t, err, ErrDamaged)
			require.True(t, r.heardOfFlip())
		})
	}
}

func TestAHashThatFlippedWhileItWaitedIsFoundAgain(t *testing.T) {
	r := newRig(t, 1)
	data := r.data(blockSize + 1)
	d := r.create(data)
	d.hashing.Wait()
	r.background.Wait()
	d.hashes[0].hash[7] ^= 1
	require.True(t, contentOf(data).EqualVT(r.seal(d).Manifest().Content))
}
