package replica_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// grown is a cluster that was founded on m0, and stopped. m0 has its disk from before the growth.
func grown(t *testing.T) *cluster {
	t.Parallel()
	c := newCluster(t, 3, 1)
	c.layout.Groups[0].Servers = []string{"m0"}
	c.servers[1].cfg.Founding, c.servers[2].cfg.Founding = nil, nil
	founder := c.servers[0]
	c.start(0)
	c.commitMany(10, 64)
	founder.stop()
	require.NoError(t, os.CopyFS(founder.cfg.Dir+".old", os.DirFS(founder.cfg.Dir)))
	c.start(0, 1, 2)
	c.commitMany(30, 64)
	c.move(0, "m0", "m1", "m2")
	c.awaitVoters(2, "m0", "m1", "m2")
	c.commitMany(10, 64)
	c.verify(0, 1, 2)
	c.stopAll()
	c.wipe(0)
	require.NoError(t, os.Rename(founder.cfg.Dir+".old", founder.cfg.Dir))
	return c
}

func TestAFounderThatWentOnAloneYieldsToItsGrownGroup(t *testing.T) {
	for name, restarts := range map[string]bool{"as it runs": false, "at its next start": true} {
		t.Run(name, func(t *testing.T) {
			c := grown(t)
			acked := c.acked
			c.acked = map[string]receipt{}
			c.start(0)
			c.commitMany(100, 64)
			if c.acked = acked; restarts {
				c.servers[0].stop()
				c.start(0)
			}
			c.start(1, 2)
			c.move(1, "m0", "m1", "m2")
			c.awaitReady(1, 2)
			c.awaitVoters(0, "m0", "m1", "m2")
			c.verify(0, 1, 2)
		})
	}
}

func TestASoleVoterWaitsForTheServersThatItsMapNames(t *testing.T) {
	c := grown(t)
	c.servers[0].cfg.Founding = c.layout.CloneVT()
	c.servers[0].cfg.Founding.Groups[0].Servers = []string{"m0", "m1", "m2"}
	c.start(0)
	c.awaitProblem(0, "until it hears from m1 and m2")
	c.start(1, 2)
	c.verify(0, 1, 2)
}
