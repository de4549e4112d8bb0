package e2e

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/health"
	"vouch/internal/testbed"
)

// raised gives an alarm several of its rounds to show in `cluster status`.
func raised(bed *testbed.Bed, words string) error {
	for range 12 {
		if strings.Contains(bed.RunAdmin("cluster", "status").Stderr, words) {
			return nil
		}
		time.Sleep(500 * time.Millisecond)
	}
	return errors.New("no alarm was raised")
}

func TestAMassChangeIsCountedAcrossARestartOfEveryServer(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	d := bed.Device(1)
	for i := range health.MassFiles {
		d.Write(fmt.Sprint(i%2, "/", i), "good")
	}
	d.Wait()
	require.NoError(t, os.RemoveAll(d.Path("0")))
	d.Wait()
	bed.Resume(1)
	require.NoError(t, os.RemoveAll(d.Path("1")))
	d.Wait()
	require.NoError(t, raised(bed, "dev1 changed"))
}

func TestAFrozenDevicesLostSaveIsReported(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	d := bed.Device(1)
	bed.RunAdmin("device", "freeze", "dev1").OK()
	saves := 0
	soon(t, "it is frozen", func() bool {
		saves++
		d.Write(fmt.Sprint("work", saves), "kept")
		return strings.Contains(d.Run("status").OK(), "has frozen this device")
	})
	d.Write("only here", "real work")
	soon(t, "the save is stored", func() bool { _, err := os.Stat(d.Stored("only here")); return err == nil })
	require.NoError(t, os.WriteFile(d.Stored("only here"), []byte("rotten!!!"), 0o644))
	d.Run("scrub")
	counted(t, bed, health.LostSaves, 1)
	require.NoError(t, raised(bed, "lost"))
}
