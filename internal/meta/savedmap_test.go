package meta

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
	"vouch/internal/identity"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestASettingsDiskThatHangsHoldsUpNoMap(t *testing.T) {
	s := &Server{cfg: Config{SettingsDir: t.TempDir(), Dialer: rpctest.NewTrust(t).Dialer(identity.Meta, "meta1"), Logger: slog.Default()}}
	thawed := make(chan struct{})
	s.mapFile.write = func(path string, data []byte) error {
		<-thawed
		return disk.WritePrivateFile(path, data)
	}
	for version := range uint64(1000) {
		s.saveMap(&wire.ClusterMap{Version: version + 1})
	}
	close(thawed)
	s.mapFile.writers.Wait()
	require.EqualValues(t, 1000, s.savedMap().GetVersion())
}
