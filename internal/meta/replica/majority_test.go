package replica_test

import (
	"context"
	"errors"
	"os"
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

func TestTwoDisksRolledBackTogetherLoseNothingInSilence(t *testing.T) {
	c := running(t, 3, 1, 0)
	c.commitMany(1, 64)
	c.stopAll()
	for _, s := range c.servers[:2] {
		require.NoError(t, os.CopyFS(s.cfg.Dir+".old", os.DirFS(s.cfg.Dir)))
	}
	c.start(0, 1, 2)
	c.awaitReady(0, 1, 2)
	c.servers[2].stop()
	c.commitMany(10, 64)
	c.stopAll()
	for _, s := range c.servers[:2] {
		require.NoError(t, errors.Join(os.RemoveAll(s.cfg.Dir), os.Rename(s.cfg.Dir+".old", s.cfg.Dir)))
	}
	c.start(0, 1, 2)
	c.awaitReady(0, 1, 2)
	known.Fails(t, "lost commits", c.host(0).View(0, func(state kv.Reader) error {
		count, err := readNumber(state, countKey)
		if err == nil && count < 11 {
			return errors.New("the group is ready, and has lost commits")
		}
		return err
	}))
}
