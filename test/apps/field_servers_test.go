package apps

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/collect"
	"vouch/internal/node"
	"vouch/internal/testbed"
)

// The field case about the servers.

// collectAll spares no block for being new.
func collectAll(bed *testbed.Bed) (report collect.Report) {
	bed.RunAdmin("gc", "--grace", "0s", "--json").JSON(&report)
	return report
}

func requireFreshDeviceReads(t *testing.T, bed *testbed.Bed, want map[string]string) {
	t.Helper()
	bed.Resume(3)
	require.Len(t, settle(t, bed), len(want))
	for name, content := range want {
		require.True(t, content == bed.Device(3).Read(name), name)
	}
	var found struct{ Missing int }
	bed.RunAdmin("fsck", "--repair", "--json").JSON(&found)
	require.Zero(t, found.Missing)
}

func TestField16CollectionDuringAnUpload(t *testing.T) {
	bed, a, b := pair(t)
	offline(b)
	content := random(64 << 20)
	a.Run("limit", "--upload", "8MiB").OK()
	a.Write("large", content)
	// However slow a collection is, the upload must outlast it.
	eventually(t, "over half is sent", func() bool { return count(a).Sent >= 36<<20 })
	a.Run("limit", "--upload", "256KiB").OK()
	eventually(t, "some of it is collected", func() bool { return collectAll(bed).DeletedCopies > 0 })
	offline(a)
	require.Equal(t, 1, a.Status().Pending)
	collectAll(bed)
	a.Run("limit", "--upload", "0").OK()
	online(a, b)
	requireFreshDeviceReads(t, bed, map[string]string{"large": content})
}

// takeOverClocks runs the metadata servers in this process, on clocks that are ahead by skew.
func takeOverClocks(t *testing.T, bed *testbed.Bed, skew *atomic.Int64) (stop func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	for _, name := range []string{"meta1", "meta2", "meta3"} {
		bed.Shutdown(name)
		argv := bed.Server(name).Argv
		running.Go(func() {
			now := func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }
			if err := node.Run(ctx, argv[len(argv)-1], node.Seams{Clock: now}); err != nil {
				t.Error(err)
			}
		})
		bed.AwaitReady(name)
	}
	return stop
}

func TestField16ContentComesBackAsItsLastReferenceExpires(t *testing.T) {
	bed, a, b := pair(t)
	var skew atomic.Int64
	stop := takeOverClocks(t, bed, &skew)
	offline(b)
	want := map[string]string{}
	for round := range 5 {
		name, content := fmt.Sprint("f", round), random(12<<20)
		a.Write("old", content)
		a.Wait()
		first := a.History("old")[0].Revision
		require.NoError(t, os.Remove(a.Path("old")))
		a.Wait()
		collectAll(bed)         // The 90 days count from here.
		time.Sleep(time.Second) // Followers count running time from when they apply the last expiry, and one may lead next.
		skew.Add(int64(91 * 24 * time.Hour))
		collected := make(chan collect.Report, 1)
		go func() { collected <- collectAll(bed) }()
		time.Sleep(time.Duration(round*round) * 10 * time.Millisecond)
		a.Write(name, content)
		a.Wait()
		<-collected
		collectAll(bed)
		a.Run("cat", a.Path("old"), "-r", first).Fails(1, "no revision")
		want[name] = content
	}
	stop()
	requireFreshDeviceReads(t, bed, want)
}
