package vault

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/config"
	"vouch/internal/demo"
	"vouch/internal/identity"
	"vouch/internal/node"
	"vouch/internal/testbed"
	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
	"vouch/internal/wire"
)

const scaleShards = 24

// pinned starts a cluster whose block servers have a core each. It needs 32 processors, and uses every other one for them.
func pinned(t *testing.T, servers int) (b *bed, names []string) {
	plan, err := cluster.LocalPlan(3, servers, 1)
	require.NoError(t, err)
	plan.Shards = scaleShards
	home, planFile := t.TempDir(), filepath.Join(t.TempDir(), "plan.toml")
	require.NoError(t, config.Save(planFile, plan))
	testbed.Run(t, "admin", "cluster", "init", planFile, home).OK()
	for _, server := range plan.Servers {
		cores := "24-31"
		if server.Role == identity.Block {
			cores, names = fmt.Sprint(2*len(names)), append(names, server.Name)
		}
		dir := filepath.Join(home, server.Name)
		child, err := demo.Start(demo.Process{Argv: []string{"taskset", "-c", cores, testbed.Program, "server", "--config", filepath.Join(dir, node.SettingsFile)}, Log: filepath.Join(dir, "log")})
		require.NoError(t, err)
		t.Cleanup(child.Stop)
	}
	b = &bed{Bed: &testbed.Bed{Dir: home}, t: t, key: filepath.Join(t.TempDir(), vault.KeyFile)}
	b.admin, err = cluster.OpenAdmin(filepath.Join(home, cluster.AdminName))
	require.NoError(t, err)
	t.Cleanup(b.admin.Close)
	b.soon("the cluster starts", func() bool { return testbed.Run(t, "admin", "--admin", b.admin.Dir, "cluster", "status").Code == 0 })
	return b, names
}

// ticks sums the columns of /proc/stat over the block servers' cores.
func ticks(t *testing.T, servers int) (sums [8]float64) {
	stat, err := os.ReadFile("/proc/stat")
	require.NoError(t, err)
	for server := range servers {
		for i, field := range strings.Fields(strings.Split(string(stat), "\n")[1+2*server])[1:9] {
			n, err := strconv.ParseFloat(field, 64)
			require.NoError(t, err)
			sums[i] += n
		}
	}
	return sums
}

// The rate is that from a tenth of the upload to nine tenths, which leaves out the second in which the keepers find their key.
func TestMeasureKeepersScaling(t *testing.T) {
	measuring(t)
	for _, load := range [][2]int{{192, wire.BlockSize}, {24_000, 8 << 10}} {
		for _, servers := range []int{3, 12} {
			t.Run(fmt.Sprint(servers, " servers, ", load[1]), func(t *testing.T) {
				b, names := pinned(t, servers)
				place := measuredPlace(t)
				b.soon("there is a vault", func() bool { return b.admin.InitVault(t.Context(), bucket.Address{Place: place}, b.key) == nil })
				for shard := range uint32(scaleShards) {
					b.fill(wire.FolderID(1+shard, 1000), load[0]*servers/scaleShards, load[1])
				}
				time.Sleep(10 * time.Second)
				b.shareKey(b.key, names...)
				reached := func(share float64) (time.Time, float64) {
					for ; ; time.Sleep(20 * time.Millisecond) {
						bytes := 0.0
						_ = filepath.WalkDir(filepath.Join(place, "blocks"), func(_ string, entry fs.DirEntry, err error) error { // It is not there at first.
							if err == nil && entry.Type().IsRegular() {
								info, _ := entry.Info()
								bytes += float64(info.Size())
							}
							return nil
						})
						if bytes >= share*float64(servers*load[0]*load[1]) {
							return time.Now(), bytes
						}
					}
				}
				began, from := reached(0.1)
				before := ticks(t, servers)
				ended, to := reached(0.9)
				used := ticks(t, servers)
				for i := range used {
					used[i] = (used[i] - before[i]) / float64(servers) / ended.Sub(began).Seconds()
				}
				rate := (to - from) / ended.Sub(began).Seconds()
				t.Logf("figure: %d servers, %d bytes: %.0f MB/s, %.0f blocks/s; their cores: %.0f%% user, %.0f%% system, %.0f%% idle, %.0f%% stolen",
					servers, load[1], rate/1e6, rate/float64(load[1]), used[0], used[2]+used[5]+used[6], used[3]+used[4], used[7])
			})
		}
	}
}
