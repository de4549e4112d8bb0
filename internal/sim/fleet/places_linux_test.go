package fleet

import (
	"context"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vouch/internal/sim/fleet/child"
	"vouch/internal/sim/workload"
)

func TestASlowServerRunsForAFifthOfTheTime(t *testing.T) {
	s, began := &server{machine: &machine{}, events: map[workload.EventKind]int{}}, time.Now()
	s.machine.start, s.hits = s.machine.recorder.Now(), []workload.Hit{{Event: workload.Event{Kind: workload.Slow}, To: time.Hour}}
	var err error
	// It spins from the first order that it gets, which comes with the event.
	s.process, err = child.StartThrough([]string{"sh", "-c", "head -c1; while :; do :; done"}, filepath.Join(t.TempDir(), "log"), nil)
	require.NoError(t, err)
	defer s.stop()
	spinner, err := procfs.NewProc(s.process.PID())
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var suffering errgroup.Group
	suffering.Go(func() error { return s.suffer(ctx) })
	const work = 0.3 // Seconds of processor time.
	for used := 0.0; used < work; time.Sleep(10 * time.Millisecond) {
		stat, err := spinner.Stat()
		require.NoError(t, err)
		used = stat.CPUTime()
	}
	cancel()
	require.NoError(t, suffering.Wait())
	require.Greater(t, time.Since(began).Seconds(), 3*work, "a busy machine can only add to it")
}

func TestEachDeviceHasAnAddressOfItsOwnInItsSitesSubnet(t *testing.T) {
	for count, bits := range map[int]int{1: 16, 3: 18, 4: 18, 129: 24, 250: 24} {
		sites, taken, subnets := workload.Sites{Count: count, Outside: 0.1}, map[netip.Addr]bool{}, map[netip.Prefix]int{}
		for device := range mostSeated {
			address := deviceAddress(sites, device)
			taken[address] = true
			require.True(t, netip.MustParsePrefix("198.18.0.0/15").Contains(address))
			if site, _ := sites.Seat(device); site != workload.Outside {
				subnet := netip.PrefixFrom(address, bits).Masked()
				require.Contains(t, []int{0, site}, subnets[subnet])
				subnets[subnet] = site
			}
		}
		require.Len(t, taken, mostSeated)
		require.Len(t, subnets, count)
	}
}
