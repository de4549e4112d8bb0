package files_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
)

// The witness takes such an index for one that has rotted, and may bring it up to date. Its files are still the old ones.
func TestATornBackupOfAllButTheWitnessLosesNothingInSilence(t *testing.T) {
	for _, size := range []int{20, 20_000, 3 * megabyte} {
		for _, isSent := range []bool{false, true} {
			for _, pause := range []time.Duration{100 * time.Millisecond, time.Minute} {
				t.Run(fmt.Sprint(size, isSent, pause), func(t *testing.T) {
					inBubble(t, func(t *testing.T, s *servers) {
						a, b, old, fresh := s.join("a"), s.join("b"), noise(1, size), noise(2, size)
						a.write("doc", old)
						settle(a, b)
						time.Sleep(time.Minute)
						var backups []*faultdisk.Snapshot
						for _, name := range []string{"index", "store", "files", "drafts"} {
							backup, err := a.disk.Snapshot(name)
							require.NoError(t, err)
							backups = append(backups, backup)
						}
						if !isSent {
							a.disconnect()
						}
						a.write("doc", fresh)
						time.Sleep(pause)
						a.kill()
						for _, backup := range backups {
							require.NoError(t, a.disk.Restore(backup))
						}
						main, err := a.disk.Boot().OpenFile("index/main", os.O_WRONLY, 0)
						require.NoError(t, err)
						info, err := main.Stat()
						require.NoError(t, err)
						_, err = main.WriteAt([]byte("torn"), info.Size())
						require.NoError(t, err)

						a.comeBack()
						if found := requireSame(a, b); isSent {
							require.True(t, found["doc"] == fresh)
						} else {
							require.True(t, found["doc"] == old)
							require.NotEmpty(t, a.Status().Problems, "the unsent save went with the backup")
						}
						a.write("doc", "next")
						require.Equal(t, tree{"doc": "next"}, requireSame(a, b))
					})
				})
			}
		}
	}
}
