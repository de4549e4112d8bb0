package seenfile

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/seen"
	"vouch/internal/disk"
	"vouch/internal/sim/faultdisk"
)

var entries = []seen.Entry{
	{Process: 1, Stamp: 2, Gaps: seen.Gaps{Reads: -3, Saves: 4}, Kind: 1},
	{Process: 5, Stamp: 6, Record: seen.Record{
		Path: 7, File: 8, Version: seen.Version{Content: 9, Theirs: 10}, Revision: seen.ID{11, 15: 12}, RevisionOf: 15, Glanced: 13, Deleted: 14, Source: seen.ByChild,
	}},
}

func run(homes Homes) *File {
	f, _, _ := Open(homes)
	f.Rewrite(entries[:1])
	f.Append(entries[1])
	return f
}

func TestWhatAStartFinds(t *testing.T) {
	type disks struct{ state, memory *faultdisk.Disk }
	empty := func(d disks) { require.NoError(t, d.memory.Destroy(".")) }
	for name, c := range map[string]struct {
		clean bool
		then  func(disks)
		boot  uint64
		want  []seen.Entry
		whole bool
	}{
		"after a crash":                {false, func(disks) {}, 1, entries, true},
		"with the state lost":          {false, func(d disks) { require.NoError(t, d.state.Destroy(".")) }, 1, entries, true},
		"with the memory emptied":      {false, empty, 1, nil, false},
		"after a log-out":              {true, empty, 1, entries, true},
		"after a power cut":            {false, empty, 2, nil, true},
		"after a shutdown":             {true, empty, 2, nil, true},
		"with memory of another boot":  {false, func(disks) {}, 2, nil, true},
		"after a run without a memory": {false, func(d disks) { run(Homes{State: d.state.Boot(), Boot: 1}) }, 1, nil, false},
		"with the state of an earlier boot that had more runs": {false, func(d disks) {
			for range 2 {
				run(Homes{State: d.state.Boot(), Boot: 7})
			}
		}, 1, entries, true},
		"with an entry refused": {false, func(d disks) {
			f := run(Homes{d.state.Boot(), d.memory.Boot(), 1})
			d.memory.Fail(faultdisk.Failure{Calls: faultdisk.Writes, Err: syscall.ENOSPC})
			f.Append(entries[0])
			d.memory.Heal()
		}, 1, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			d := disks{faultdisk.New(faultdisk.Memory(), 1), faultdisk.New(faultdisk.Memory(), 1)}
			if f := run(Homes{d.state.Boot(), d.memory.Boot(), 1}); c.clean {
				f.Close(entries)
			}
			c.then(d)
			_, found, whole := Open(Homes{d.state.Boot(), d.memory.Boot(), c.boot})
			require.Equal(t, c.want, found)
			require.Equal(t, c.whole, whole)
		})
	}
}

func openDir(t testing.TB) *disk.Dir {
	dir, err := disk.Open(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { dir.Close() })
	return dir
}

func TestAFileFromABackupSaysNothing(t *testing.T) {
	for _, boot := range []uint64{1, 2} {
		homes := Homes{State: openDir(t), Boot: 1}
		run(homes).Close(entries)
		_, _, whole := Open(Homes{State: homes.State, Boot: boot})
		require.True(t, whole)

		synctest.Test(t, func(*testing.T) { run(homes).Close(entries) }) // By that clock it was written long before it got here.
		_, found, whole := Open(Homes{State: homes.State, Boot: boot})
		require.False(t, whole)
		require.Empty(t, found)
	}
}

func FuzzOpen(f *testing.F) {
	homes := Homes{State: openDir(f), Boot: 1}
	run(homes).Close(entries)
	sound, err := os.ReadFile(homes.State.Path(Name))
	require.NoError(f, err)
	f.Add(sound)
	f.Add(sound[:len(sound)-1])
	f.Add(append([]byte(viewsMagic), make([]byte, 2*slotBytes-len(viewsMagic))...))
	f.Fuzz(func(t *testing.T, data []byte) {
		homes := Homes{State: openDir(t), Boot: 1}
		for _, name := range []string{Name, viewsName} {
			require.NoError(t, os.WriteFile(filepath.Clean(homes.State.Path(name)), data, 0o600))
		}
		_, found, _ := Open(homes)
		require.Subset(t, entries, found)
		views, _ := ReadViews(homes)
		require.Empty(t, views)
	})
}
