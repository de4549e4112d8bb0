package faultdisk

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
)

func write(t *testing.T, fsys disk.FS, name string, data []byte) disk.File {
	t.Helper()
	f, err := fsys.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o644)
	require.NoError(t, err)
	_, err = f.WriteAt(data, 0)
	require.NoError(t, err)
	return f
}

func tree(t *testing.T, fsys disk.FS) map[string]string {
	t.Helper()
	found := map[string]string{}
	require.NoError(t, walk(fsys, ".", func(name string, info fs.FileInfo) error {
		data, err := contentOf(fsys, name, info)
		found[name] = string(data)
		return err
	}))
	return found
}

func filled(b byte) []byte { return bytes.Repeat([]byte{b}, 3*PageSize) }

// scramble makes random calls, and returns which of them worked.
func scramble(fsys disk.FS, seed uint64, syncs bool) (worked []bool) {
	rng := rand.New(rand.NewPCG(seed, 1))
	name := func() string {
		return strings.Join([]string{string(rune('a' + rng.IntN(3))), string(rune('a' + rng.IntN(2))), "c"}[:1+rng.IntN(3)], "/")
	}
	for range 80 {
		var err error
		switch step := rng.IntN(9); step {
		case 0, 1:
			err = fsys.Mkdir(name(), 0o755)
		case 2:
			err = fsys.Remove(name())
		case 3:
			err = fsys.Rename(name(), name())
		case 4:
			err = fsys.Link(name(), name())
		case 5:
			if syncs {
				err = fsys.SyncDir(name())
			}
		default:
			var f disk.File
			data, offset := filled(byte(rng.Uint32()))[:1+rng.IntN(9000)], rng.Int64N(9000)
			if f, err = fsys.OpenFile(name(), os.O_WRONLY|os.O_CREATE|os.O_TRUNC*rng.IntN(2), 0o644); err == nil {
				_, _ = f.WriteAt(data, offset)
				_ = []func() error{f.DropCache, func() error { return f.Truncate(offset) }, func() error { return f.PunchHole(offset/2, offset+1) }}[step-6]()
				err = f.Close()
			}
		}
		worked = append(worked, err == nil)
	}
	return worked
}

func TestBehavesLikeARealDiskUntilHarmed(t *testing.T) {
	for seed := range uint64(20) {
		realFS, err := disk.Open(t.TempDir())
		require.NoError(t, err)
		faulty := New(Memory(), seed).Boot()
		require.Equal(t, scramble(realFS, seed, false), scramble(faulty, seed, false), "seed %d", seed)
		require.Equal(t, tree(t, realFS), tree(t, faulty))
		files, err := filesUnder(realFS, ".")
		require.NoError(t, err)
		for _, name := range files {
			want, _ := realFS.Lstat(name)
			got, _ := faulty.Lstat(name)
			require.Equal(t, want.Sys().(*syscall.Stat_t).Nlink, got.Sys().(*syscall.Stat_t).Nlink, name)
		}
	}
}

func TestPowerCutTakesBackExactlyTheUnsynced(t *testing.T) {
	for seed := range uint64(300) {
		for _, loss := range []Loss{LoseEverything, LoseNothing} {
			d := New(Memory(), seed)
			d.SetLoss(loss)
			fsys := d.Boot()
			scramble(fsys, seed, true)
			require.NoError(t, fsys.SyncAll())
			want := tree(t, fsys)
			scramble(fsys, seed+1000, false)
			if loss == LoseNothing {
				want = tree(t, fsys)
			}
			require.NoError(t, d.CutPower())
			require.Equal(t, want, tree(t, d.Boot()), "seed %d", seed)
		}
	}
}

func TestPowerCutReplaysFromTheSeedOnAnyBase(t *testing.T) {
	for seed := range uint64(100) {
		realFS, err := disk.Open(t.TempDir())
		require.NoError(t, err)
		var trees []map[string]string
		for _, base := range []disk.FS{Memory(), realFS} {
			d := New(base, seed)
			scramble(d.Boot(), seed, true)
			require.NoError(t, d.CutPower(), "seed %d", seed)
			trees = append(trees, tree(t, base))
		}
		require.Equal(t, trees[0], trees[1], "seed %d", seed)
	}
}

// replace saves over "file" by way of a temporary, and reports whether it finished.
func replace(fsys disk.FS, syncData bool) bool {
	f, err := fsys.OpenFile("temp", os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return false
	}
	_, err = f.WriteAt(filled('n'), 0)
	return err == nil && (!syncData || f.Sync() == nil) && fsys.Rename("temp", "file") == nil && fsys.SyncDir(".") == nil
}

func TestCrashPointsTellACarefulSaveFromACarelessOne(t *testing.T) {
	for _, careful := range []bool{true, false} {
		torn := 0
		for seed := range uint64(300) {
			d := New(Memory(), seed)
			fsys := d.Boot()
			write(t, fsys, "file", filled('o'))
			require.NoError(t, d.Settle())
			d.CutPowerAfter(1 + int(seed%6))
			finished := replace(fsys, careful)
			require.Equal(t, finished, d.Running())
			require.NoError(t, d.CutPower())
			if got := tree(t, d.Boot())["file"]; got != string(filled('n')) && (finished || got != string(filled('o'))) {
				torn++
			}
		}
		require.Equal(t, careful, torn == 0, "%d torn", torn)
	}
}

func TestWritesTearAtSectorsAndNamesReorder(t *testing.T) {
	tornPage, reordered := false, false
	for seed := range uint64(100) {
		d := New(Memory(), seed)
		fsys := d.Boot()
		write(t, fsys, "file", filled('o'))
		require.NoError(t, d.Settle())
		for _, name := range []string{"file", "first", "second"} {
			write(t, fsys, name, filled('n'))
		}
		require.NoError(t, d.CutPower())
		after := d.Boot()
		got := tree(t, after)["file"]
		for at := 0; at < len(got); at += SectorSize {
			require.Equal(t, strings.Repeat(got[at:at+1], SectorSize), got[at:at+SectorSize])
		}
		tornPage = tornPage || got[0] != got[SectorSize]
		reordered = reordered || exists(after, "second") && !exists(after, "first")
	}
	require.True(t, tornPage)
	require.True(t, reordered)
}

func TestFailedSyncLosesBytesThatStillReadBack(t *testing.T) {
	d := New(Memory(), 1)
	fsys := d.Boot()
	require.NoError(t, write(t, fsys, "file", filled('o')).Sync())
	f := write(t, fsys, "file", filled('n'))
	d.Fail(Failure{Calls: Syncs, Count: 1})
	require.ErrorIs(t, f.Sync(), syscall.EIO)
	require.NoError(t, f.Sync())
	require.Equal(t, string(filled('n')), tree(t, fsys)["file"])
	require.NoError(t, f.DropCache())
	require.Equal(t, string(filled('o')), tree(t, fsys)["file"])
}

func TestFullDiskAndDeadPrograms(t *testing.T) {
	d := New(Memory(), 1)
	fsys := d.Boot()
	f := write(t, fsys, "file", nil)
	d.Fill(0)
	n, err := f.WriteAt(filled('n'), 0)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Less(t, n, len(filled('n')))
	space, err := fsys.Space()
	require.NoError(t, err)
	require.Zero(t, space.Free)
	d.Heal()
	require.NoError(t, f.Truncate(1))
	d.Kill()
	require.ErrorIs(t, f.Truncate(0), syscall.EIO)
	require.Len(t, tree(t, d.Boot())["file"], 1)
}

func TestRotChangesBytesButNeitherSizeNorTime(t *testing.T) {
	for rot := range RotKinds {
		for _, cached := range []bool{false, true} {
			t.Run(fmt.Sprint(rot, cached), func(t *testing.T) {
				d := New(Memory(), 1)
				fsys := d.Boot()
				f := write(t, fsys, "file", filled('o'))
				require.NoError(t, d.Settle())
				before, _ := f.Stat()
				hit, err := d.Damage(Damage{Rot: rot, Name: ".", Offset: Anywhere, Cached: cached})
				require.NoError(t, err)
				require.Equal(t, "file", hit.Name)
				require.Equal(t, cached, tree(t, fsys)["file"] == string(filled('o')))
				require.NoError(t, f.DropCache())
				require.NotEqual(t, string(filled('o')), tree(t, fsys)["file"])
				require.NoError(t, d.ShiftTimes(".", -time.Hour))
				after, _ := f.Stat()
				require.Equal(t, before.Size(), after.Size())
				require.True(t, before.ModTime().Add(-time.Hour).Equal(after.ModTime()))
			})
		}
	}
}

func TestRestoreRollsOneDirectoryBack(t *testing.T) {
	d := New(Memory(), 1)
	fsys := d.Boot()
	require.NoError(t, fsys.Mkdir("index", 0o755))
	write(t, fsys, "index/a", []byte("old"))
	snapshot, err := d.Snapshot("index")
	require.NoError(t, err)
	for _, name := range []string{"index/a", "index/b", "file"} {
		write(t, fsys, name, []byte("new"))
	}
	require.NoError(t, d.Restore(snapshot))
	require.Equal(t, map[string]string{".": "", "index": "", "index/a": "old", "file": "new"}, tree(t, d.Boot()))
	require.NoError(t, d.Destroy("."))
	require.Len(t, tree(t, d.Boot()), 1)
}

func TestSharedMemoryOutlivesAKillButNotAPowerCut(t *testing.T) {
	d := New(Memory(), 1)
	fsys, dead := d.Boot(), d.Shm()
	memory, err := dead.Create(PageSize)
	require.NoError(t, err)
	memory[0] = 1
	d.KillAfter(1)
	require.ErrorIs(t, fsys.Mkdir("last", 0o700), syscall.EIO)
	memory[0] = 2
	dead.Remove(memory)
	require.True(t, exists(d.Boot(), "last"))
	require.EqualValues(t, 1, d.Shm().Left()[0])
	require.True(t, d.DamageShm(1))
	require.NotEqualValues(t, 1, d.Shm().Left()[0])
	require.NoError(t, d.CutPower())
	require.Nil(t, d.Shm().Left())
}
