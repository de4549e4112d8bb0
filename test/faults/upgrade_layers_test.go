package faults

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestOldDevicesWriteAndReadALogThroughARollingUpgrade(t *testing.T) {
	if *from == "" {
		t.Skip("-from names no released program")
	}
	t.Parallel()
	bed, upgrade := testbed.StartFrom(t, *from, 2)
	writer, reader, start := bed.Device(1), bed.Device(2), make([]byte, 500_000)
	rand.Read(start)
	text := string(start)
	writer.Write("log", text)
	upgrade()
	edit := func() {
		reader.Run("pause").OK()
		for range 3 {
			writer.Append("log", "a line\n")
			writer.Wait()
			text += "a line\n"
		}
		bed.RunAdmin("gc", "--grace", "0s").OK()
		reader.Run("resume").OK()
		bed.Sync()
		require.True(t, reader.Read("log") == text)
	}
	for _, server := range bed.Servers {
		bed.Shutdown(server.Name)
		bed.Restart(server.Name)
		bed.AwaitReady(server.Name)
		edit()
	}
	stored := func() (bytes uint64) {
		var usage []struct {
			Stored uint64 `json:"stored_bytes"`
		}
		bed.RunAdmin("folder", "usage", "shared", "--json").JSON(&usage)
		return usage[0].Stored
	}
	require.Eventually(t, func() bool {
		before := stored()
		edit()
		return stored()-before < uint64(len(start))
	}, testbed.Patience, 1)
	bed.RunAdmin("fsck", "--repair").OK()
}
