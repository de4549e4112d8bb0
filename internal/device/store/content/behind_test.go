package content

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
)

type testMemory struct {
	mu      sync.Mutex
	bytes   []byte
	refuses bool
}

func (m *testMemory) Create(size int) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.refuses || m.bytes != nil {
		return nil, errors.New("refused")
	}
	m.bytes = make([]byte, size)
	return m.bytes, nil
}

func (m *testMemory) Left() []byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bytes
}

func (m *testMemory) Remove([]byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.bytes = nil
}

// streaming returns a draft of size bytes, whose next appends are spooled.
func streaming(t *testing.T, data func(*rig) []byte, size int) (*rig, *Draft, []byte) {
	r := newRig(t, 1)
	r.memory = new(testMemory)
	r.boot()
	want := data(r)
	d := r.create(want[:size-1])
	require.NoError(t, d.WriteAt(r.ctx, want[size-1:size], int64(size-1)))
	synctest.Wait()
	require.NotNil(t, r.memory.Left())
	return r, d, want
}

func threeBlocks(r *rig) []byte { return r.data(3*blockSize + 1000) }

func TestAStreamOfMixedSizesIsStoredWholeWithoutAnyFurtherCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, d, want := streaming(t, func(r *rig) []byte { return r.data(5*blockSize + 1000) }, blockSize+1)
		spooled := 0
		for at, i := blockSize+1, 0; at < len(want); i++ {
			size := []int{pageSize, 1, 9000, 700}[i%4]
			if i%100 == 99 {
				size = []int{gatherBytes + 5, slotBytes, slotBytes + 1}[i%3]
			}
			chunk := slices.Clone(want[at:min(len(want), at+size)])
			require.NoError(t, d.WriteAt(r.ctx, chunk, int64(at)))
			clear(chunk) // The caller's buffer is its own again.
			at += len(chunk)
			require.EqualValues(t, at, d.Size())
			if d.behind.last != nil {
				spooled++
			}
			switch i {
			case 300, 1200:
				require.NoError(t, d.WriteAt(r.ctx, want[at-10:at], int64(at-10)))
			case 450:
				time.Sleep(gatherFor)
			case 550:
				r.requireReads(want[:at], d)
			}
		}
		require.Greater(t, spooled, 800)
		time.Sleep(gatherFor + spoolLasts)
		synctest.Wait()
		require.EqualValues(t, len(want), d.v.state.Current.Size)
		require.Nil(t, r.memory.Left())
		require.True(t, contentOf(want).EqualVT(r.seal(d).Manifest().Content))
	})
}

func TestAKilledClientKeepsEveryWriteThatItSpooled(t *testing.T) {
	for _, size := range []int{700, pageSize, gatherBytes + 1, slotBytes} {
		synctest.Test(t, func(t *testing.T) {
			const start = 2*blockSize - 5000
			r, d, want := streaming(t, threeBlocks, start)
			want = want[:start+spoolSlots*max(size, 10_000)/2]
			require.NoError(t, d.WriteAt(r.ctx, want[start:start+1], start))
			held := make(chan struct{}) // Stands for a slow disk, behind which the writes wait.
			stored := d.behind.last.stored
			time.Sleep(gatherFor)
			<-stored
			d.behind.last = &batch{full: true, stored: held}
			for at := start + 1; at < len(want); at += size {
				require.NoError(t, d.WriteAt(r.ctx, want[at:min(len(want), at+size)], int64(at)))
			}
			left := slices.Clone(r.memory.Left())
			r.medium.Kill()
			close(held)
			for range 2 { // The second time, as if it was killed again before it removed the spool.
				r.memory = &testMemory{bytes: left}
				r.boot()
				require.Nil(t, r.memory.Left())
				require.Len(t, r.recovered, 1)
				r.requireReads(want, r.recovered[0].Draft)
				r.medium.Kill()
			}
		})
	}
}

func TestAFailureBehindTheWriterIsReportedAndNeverSealed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, d, want := streaming(t, threeBlocks, blockSize+1)
		r.medium.Fail(faultdisk.Failure{Calls: faultdisk.Writes, Under: bodiesDir, Count: 1})
		require.NoError(t, d.WriteAt(r.ctx, want[blockSize+1:][:slotBytes], blockSize+1))
		require.ErrorIs(t, d.Stored(), syscall.EIO)
		require.ErrorIs(t, d.WriteAt(r.ctx, want[:1], 0), syscall.EIO)
		require.ErrorIs(t, d.Sync(), syscall.EIO)
		_, err := d.Seal()
		require.ErrorIs(t, err, ErrDamaged)
	})
}

func TestWithNoRoomOrNoSpoolEachWriteIsStoredAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, d, want := streaming(t, threeBlocks, blockSize+1)
		r.medium.Fail(faultdisk.Failure{Calls: faultdisk.Writes, Under: bodiesDir, Err: syscall.ENOSPC})
		require.ErrorIs(t, d.WriteAt(r.ctx, want[:slotBytes], blockSize+1), syscall.ENOSPC)

		r = newRig(t, 1)
		r.memory = &testMemory{refuses: true}
		r.boot()
		d = r.create(nil)
		for at := 0; at < 3*blockSize; at += slotBytes {
			require.NoError(t, d.WriteAt(r.ctx, want[at:at+slotBytes], int64(at)))
			require.EqualValues(t, at+slotBytes, d.v.state.Current.Size)
			synctest.Wait()
		}
	})
}
