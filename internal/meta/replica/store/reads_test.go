package store

import (
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestAReadThatHangsIsTimed(t *testing.T) {
	var armed atomic.Bool
	entered, release := make(chan struct{}), make(chan struct{})
	disk, err := Lock(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && armed.Swap(false) {
			close(entered)
			<-release
		}
		return nil
	})), "data")
	require.NoError(t, err)
	defer disk.Close()
	s, err := disk.Open(slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer s.Close()
	require.NoError(t, s.db.Set([]byte("key"), []byte("value"), pebble.Sync))
	require.NoError(t, s.db.Flush())

	armed.Store(true)
	read := make(chan error)
	go func() {
		_, err := get(s.db, []byte("key"))
		read <- err
	}()
	<-entered
	for tick := range 7 {
		require.Equal(t, tick, s.ReadTicks())
	}
	close(release)
	require.NoError(t, <-read)
	for s.ReadTicks() > 0 { // Pebble's own reads end too.
		require.NoError(t, t.Context().Err())
	}
}
