package full

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
	"vouch/internal/sim/check"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/sim/report"
)

func TestARepairRunsFromTheFirstReadUntilTheDamageIsGone(t *testing.T) {
	good := []byte("good")
	for name, repair := range map[string]func(path string) error{
		"in place":  func(path string) error { return os.WriteFile(path, good, 0o600) },
		"set aside": os.Remove,
		"never":     nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			p := &process{ctx: t.Context(), Setup: Setup{Dir: t.TempDir()}}
			state, err := disk.Open(stateDir(p.Dir))
			require.NoError(t, err)
			defer state.Close()
			first, second := filepath.Join(stateDir(p.Dir), "a"), filepath.Join(stateDir(p.Dir), "b")
			require.NoError(t, os.WriteFile(first, good, 0o600))
			p.disk = faultdisk.New(state, 1)
			file, err := p.disk.Boot().OpenFile("a", os.O_RDONLY, 0)
			require.NoError(t, err)
			defer file.Close()

			require.NoError(t, p.flipBitIn("a"))
			time.Sleep(time.Minute)
			found := p.recorder.Now()
			require.NoError(t, os.Rename(first, second))
			for range 2 {
				_, err = file.ReadAt(make([]byte, len(good)), 0)
				require.NoError(t, err)
				time.Sleep(6 * time.Second)
			}
			if repair != nil {
				require.NoError(t, repair(second))
			}
			p.repairs.await(t.Context())
			repairs := p.repairs.take(check.Never)
			if repair == nil {
				require.Equal(t, []report.Repair{{Path: first, Found: found, Ended: check.Never}}, repairs)
				return
			}
			require.Len(t, repairs, 1, name)
			require.InDelta(t, 12.5, repairs[0].Ended.Sub(repairs[0].Found).Seconds(), 0.5, name)
		})
	}
}
