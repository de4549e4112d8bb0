package replica_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/kv"
	"vouch/internal/testbed/known"
)

func TestAMajorityGoesOnAfterARestartWhileAServerIsDown(t *testing.T) {
	c := running(t, 3, 1, 0)
	c.commitMany(10, 64)
	c.stopAll()
	c.start(0, 1)
	c.awaitProblem(0, "until it hears from m2;")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	err := c.commit(ctx, 64)
	if err != nil {
		err = c.host(0).Ready()
	}
	known.Fails(t, "cannot trust its disk", err)
}

func TestTwoServersThatFindRotTogetherAreRebuiltByTheThird(t *testing.T) {
	c := running(t, 3, 1, 0)
	c.commitMany(300, 1000)
	c.verify(0, 1, 2)
	c.stopAll() // Opening turns the write-ahead log into a table.
	c.start(0, 1, 2)
	c.awaitReady(0, 1, 2)
	c.eventually(func() error { // Leadership has settled where the map wants it.
		if leader := c.host(0).Leader(0); leader != "m0" {
			return errors.New("led by " + leader)
		}
		return nil
	})
	c.awaitReady(0, 1, 2)
	var finding sync.WaitGroup
	for _, i := range []int{1, 2} {
		rotThroughout(t, c.servers[i].cfg.Dir)
	}
	for _, i := range []int{1, 2} {
		finding.Go(func() { // The read fails the store.
			_ = c.host(i).View(0, func(state kv.Reader) error {
				return state.Scan(nil, nil, func(_, _ []byte) bool { return true })
			})
		})
	}
	finding.Wait()
	c.commitMany(10, 64)
	c.awaitReady(0, 1, 2)
	c.verify(0, 1, 2)
}

// rotThroughout damages every block of a running server's tables.
func rotThroughout(t *testing.T, dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "raft", "*.sst"))
	require.NotEmpty(t, paths)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		for at := 0; at < len(data); at += 100 {
			data[at] ^= 4
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.Write(data)
		require.NoError(t, errors.Join(err, file.Close()))
	}
}
