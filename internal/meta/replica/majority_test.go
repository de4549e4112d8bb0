package replica_test

import (
	"context"
	"testing"
	"time"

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
