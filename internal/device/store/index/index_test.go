package index_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/store/index"
	"vouch/internal/disk"
	"vouch/internal/sim/faultdisk"
)

// rig is an index beside a plain map that says what it should hold.
type rig struct {
	*index.Index
	t      *testing.T
	disk   *faultdisk.Disk
	fs     disk.FS
	guard  sync.Mutex
	random *rand.Rand
	model  map[string]string
}

func newRig(t *testing.T, seed uint64) *rig {
	r := &rig{t: t, disk: faultdisk.New(faultdisk.Memory(), seed), random: rand.New(rand.NewPCG(seed, 1)), model: map[string]string{}}
	require.Equal(t, index.Absent, r.open())
	return r
}

func (r *rig) open() (condition index.Condition) {
	var err error
	r.fs = r.disk.Boot()
	r.Index, condition, err = index.Open(r.fs, &r.guard, r.random.Uint64(), "")
	require.NoError(r.t, err)
	return condition
}

// change commits a few puts and deletes as one.
func (r *rig) change() {
	r.guard.Lock()
	for range 1 + r.random.IntN(20) {
		key := fmt.Sprint(r.random.IntN(5000))
		size := []int{0, 10, 100, 200, 9000}[r.random.IntN(41)/10]
		value := strings.Repeat(string(rune('a'+r.random.IntN(26))), size)
		if r.model[key] = value; size == 0 {
			delete(r.model, key)
		}
		r.Put([]byte(key), []byte(value))
	}
	r.Commit()
	r.guard.Unlock()
	r.Flush()
}

func (r *rig) changeAndSync(times int) {
	for range times {
		r.change()
	}
	require.NoError(r.t, r.Sync())
}

func (r *rig) contents() map[string]string {
	found, last := map[string]string{}, ""
	for key, value := range r.From(nil, nil) {
		require.Greater(r.t, string(key), last)
		require.Equal(r.t, value, r.Get(key))
		found[string(key)], last = string(value), string(key)
	}
	delete(found, "\xffruns")
	return found
}

func (r *rig) backUp() *faultdisk.Snapshot {
	snapshot, err := r.disk.Snapshot("index")
	require.NoError(r.t, err)
	return snapshot
}

func (r *rig) requireSoundAfterCut() {
	require.NoError(r.t, r.disk.CutPower())
	require.Equal(r.t, index.Sound, r.open())
	require.True(r.t, maps.Equal(r.model, r.contents()))
}

func TestBehavesAsAnOrderedMapAcrossRewrites(t *testing.T) {
	r := newRig(t, 1)
	for range 10 {
		r.changeAndSync(300)
		require.True(t, maps.Equal(r.model, r.contents()))
		r.requireSoundAfterCut()
	}
	var found []string
	for key := range r.From([]byte("12"), []byte("125")) {
		found = append(found, string(key))
	}
	require.Equal(t, slices.DeleteFunc(slices.Sorted(maps.Keys(r.model)), func(k string) bool { return k < "125" || k >= "13" }), found)
}

func TestPowerCutKeepsWholeChangesAndAllThatWasSynced(t *testing.T) {
	for point := range 120 {
		r := newRig(t, uint64(point))
		r.changeAndSync(5)
		allowed := []map[string]string{maps.Clone(r.model)}
		r.disk.CutPowerAfter(1 + point)
		for step := 0; r.disk.Running(); step++ {
			r.change()
			allowed = append(allowed, maps.Clone(r.model))
			if step%3 == 1 && r.Sync() == nil || step%7 == 6 && r.Rewrite() == nil {
				allowed = allowed[len(allowed)-1:]
			}
		}
		require.NoError(t, r.disk.CutPower())
		require.Equal(t, index.Sound, r.open(), "point %d", point)
		found := r.contents()
		require.True(t, slices.ContainsFunc(allowed, func(m map[string]string) bool { return maps.Equal(m, found) }), "point %d", point)
	}
}

func TestRotInOneCopyLosesNothing(t *testing.T) {
	for seed := range uint64(50) {
		r := newRig(t, seed)
		r.changeAndSync(20)
		r.changeAndSync(20)
		require.NoError(t, r.disk.Settle())
		_, err := r.disk.Damage(faultdisk.Damage{Rot: faultdisk.FlipBit, Name: "index", Offset: faultdisk.Anywhere})
		require.NoError(t, err)
		r.requireSoundAfterCut()
	}
}

func TestRollbackAndLossAreNoticed(t *testing.T) {
	r := newRig(t, 1)
	r.changeAndSync(10)
	old, then := r.backUp(), maps.Clone(r.model)
	r.changeAndSync(10)
	require.NoError(t, r.Close())
	require.NoError(t, r.disk.Restore(old))
	require.Equal(t, index.Stale, r.open())
	require.Equal(t, then, r.contents())

	// Its new history soon passes the old one's position, and must not be taken for it.
	r.changeAndSync(30)
	require.NoError(t, r.Close())
	require.NoError(t, r.disk.Restore(old))
	require.Equal(t, index.Stale, r.open())

	require.NoError(t, r.disk.Destroy("index"))
	require.Equal(t, index.Absent, r.open())
	require.Empty(t, r.contents())
}

func TestAnIndexFromAHistoryThatABackupUndidIsNoticed(t *testing.T) {
	r := newRig(t, 1)
	r.changeAndSync(10)
	whole, err := r.disk.Snapshot(".")
	require.NoError(t, err)
	r.changeAndSync(50)
	undone := r.backUp()
	require.NoError(t, r.disk.Restore(whole))
	require.Equal(t, index.Sound, r.open())
	r.changeAndSync(1)
	require.Equal(t, index.Sound, r.open())
	require.NoError(t, r.Close()) // A run with no change still testifies for the one before.
	require.NoError(t, r.disk.Restore(undone))
	require.Equal(t, index.Stale, r.open())
}

func TestAWitnessMayLagByManyRuns(t *testing.T) {
	r := newRig(t, 1)
	for run := range 60 {
		if run == 40 {
			r.disk.Fail(faultdisk.Failure{Calls: faultdisk.Writes, Under: "index.witness"})
		}
		r.changeAndSync(1)
		r.requireSoundAfterCut()
	}
}

func TestRunningIndexOutlivesItsFiles(t *testing.T) {
	for name, fault := range map[string]func(r *rig){
		"deleted": func(r *rig) {
			for _, name := range []string{"index/main", "index/spare", "index"} {
				require.NoError(t, r.fs.Remove(name))
			}
		},
		"rolled back": func(r *rig) {
			file, err := r.fs.OpenFile("index/main", os.O_RDWR, 0)
			require.NoError(t, err)
			old, err := file.Stat()
			require.NoError(t, err)
			r.changeAndSync(3)
			require.NoError(t, file.Truncate(old.Size()))
		},
		"one fsync fails": func(r *rig) {
			r.change()
			r.disk.Fail(faultdisk.Failure{Calls: faultdisk.Syncs, Err: syscall.EIO, Count: 1})
		},
		"full for a while": func(r *rig) {
			r.disk.Fill(0)
			r.change()
			require.ErrorIs(t, r.Sync(), syscall.ENOSPC)
			r.disk.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.changeAndSync(10)
			fault(r)
			r.changeAndSync(1)
			r.requireSoundAfterCut()
		})
	}
}

func TestAPassingReadErrorLosesNothing(t *testing.T) {
	for skip := range 8 {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t, 1)
			r.change()
			require.NoError(t, r.Close())
			r.disk.Fail(faultdisk.Failure{Calls: faultdisk.Reads | faultdisk.Lookups, Skip: skip, Count: 3})
			require.Equal(t, index.Sound, r.open())
		})
	}
}

func TestPackingChangesNothingWhileOthersWrite(t *testing.T) {
	r := newRig(t, 1)
	for range 5 {
		r.changeAndSync(300)
		var others sync.WaitGroup
		others.Go(r.Pack)
		others.Go(func() { _ = r.Rewrite() })
		r.changeAndSync(50)
		others.Wait()
		require.True(t, maps.Equal(r.model, r.contents()))
		r.requireSoundAfterCut()
	}
}
