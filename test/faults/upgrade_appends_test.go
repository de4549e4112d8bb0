package faults

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestAnOldDeviceReadsALogThroughARollingUpgrade(t *testing.T) {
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
	for _, server := range append(bed.Servers, bed.Servers[0]) {
		bed.Shutdown(server.Name)
		bed.Restart(server.Name)
		bed.AwaitReady(server.Name)
		reader.Run("pause").OK()
		for range 3 {
			writer.Append("log", server.Name)
			writer.Wait()
			text += server.Name
		}
		bed.RunAdmin("gc", "--grace", "0s").OK()
		reader.Run("resume").OK()
		bed.Sync()
		require.True(t, reader.Read("log") == text)
	}
	bed.RunAdmin("fsck", "--repair").OK()
}
