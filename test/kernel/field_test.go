//go:build linux

package kernel

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// The failures that users reported against other sync products, and that need a real disk.

func TestField01PowerIsCutAsFilesArrive(t *testing.T) {
	onEachFileSystem(t, func(t *testing.T, r *rig) {
		want := map[string][]byte{}
		// With the journal kept, files have their names and lengths but not their bytes.
		for round, keepLog := range []bool{false, true} {
			r.sick.Run("pause").OK()
			for i := range 200 {
				name := fmt.Sprint(round, "-", i)
				want[name] = randomBytes(1 + i*2000)
				require.NoError(t, os.WriteFile(r.healthy.Path(name), want[name], 0o644))
			}
			r.healthy.Wait()
			r.sick.Run("limit", "--download", "20MiB").OK()
			r.sick.Run("resume").OK()
			for deadline := time.Now().Add(testbed.Patience); ; time.Sleep(time.Millisecond) {
				if stored, _ := os.ReadDir(r.sick.Stored(".")); len(stored) > 200*round+20 {
					break
				}
				require.True(t, time.Now().Before(deadline), "nothing arrives")
			}
			r.cutPower(keepLog)
			for name, data := range want {
				for _, path := range []string{r.sick.Path(name), r.sick.Stored(name), r.healthy.Path(name)} {
					got, err := os.ReadFile(path)
					require.NoError(t, err)
					require.True(t, bytes.Equal(data, got), path)
				}
			}
			r.Sync()
			require.Len(t, r.healthy.History("."), len(want), "the device committed something")
		}
		r.run("truncate", "-s", "0", r.sick.Path("1-7"))
		r.requireEverywhere("1-7", nil)
	})
}

func TestField03TheDiskIsPulledOut(t *testing.T) {
	for _, when := range []string{"stopped", "idle", "scrubbing"} {
		t.Run(when, func(t *testing.T) {
			onEachFileSystem(t, func(t *testing.T, r *rig) {
				for i := range 1000 {
					require.NoError(t, os.WriteFile(r.healthy.Path(fmt.Sprint("f", i)), randomBytes(20_000), 0o644))
				}
				r.Sync()
				scrubbed := make(chan struct{})
				go func() {
					defer close(scrubbed)
					if when == "scrubbing" {
						r.sick.Run("scrub")
					}
				}()
				if when == "stopped" {
					r.Shutdown("dev1")
				}
				time.Sleep(100 * time.Millisecond)
				r.run("xfs_io", "-x", "-c", "shutdown", r.mountedAt) // Every call on it now fails.
				r.run("umount", "--lazy", r.mountedAt)
				<-scrubbed

				edited := randomBytes(100)
				require.NoError(t, os.WriteFile(r.healthy.Path("f1"), edited, 0o644))
				require.NoError(t, os.Remove(r.healthy.Path("f2")))
				r.healthy.Wait()
				if when == "stopped" {
					r.sick.Run("device").Fails(1, "disk")
				} else {
					time.Sleep(3 * time.Second) // For it to do its worst.
				}
				r.sick.Run("status").Fails(1, "disk")
				left, err := os.ReadDir(r.mountedAt)
				require.NoError(t, err)
				require.Empty(t, left, "something was written to the bare mount point")
				require.Len(t, r.healthy.History("."), 1002)

				r.Kill("dev1")
				r.plugIn()
				r.requireEverywhere("f1", edited)
				require.Len(t, r.RequireSame(), 999)
				require.Len(t, r.healthy.History("."), 1002)
			})
		})
	}
}
