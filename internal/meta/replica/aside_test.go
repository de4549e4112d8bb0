package replica_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"vouch/internal/meta/replica/store"
)

func (c *cluster) setAsideEverywhere(cause error) {
	c.stopAll()
	for _, s := range c.servers {
		disk, err := store.Lock(vfs.Default, s.cfg.Dir)
		require.NoError(c.t, err)
		require.NoError(c.t, errors.Join(disk.SetAside(cause), disk.Close()))
	}
	c.start(0, 1, 2)
}

func TestDatabasesThatCouldNotBeReadAreTakenBack(t *testing.T) {
	c := running(t, 3, 3, 0)
	c.commitMany(30, 64)
	c.setAsideEverywhere(store.ErrUnreadable)
	c.awaitReady(0, 1, 2)
	c.verify(0, 1, 2)
}

func TestARecoveryKeepsTheDamagedDatabases(t *testing.T) {
	c := running(t, 3, 1, 0)
	c.commitMany(10, 64)
	c.setAsideEverywhere(store.ErrDamaged)
	c.recoverWith(0, 1, 2)
	c.stopAll()
	for _, s := range c.servers {
		kept, _ := filepath.Glob(filepath.Join(s.cfg.Dir, "raft.aside-*", "raft", "MANIFEST-*"))
		require.NotEmpty(t, kept)
	}
}
