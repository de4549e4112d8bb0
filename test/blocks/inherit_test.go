package blocks

import (
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// With two of four servers out, about half of the blocks have one copy in reach.
func TestOldContentIsReusedFromItsLastReachableCopy(t *testing.T) {
	t.Parallel()
	const files = 12
	bed := testbed.Start(t, 2).WithoutVault()
	a, b := bed.Device(1), bed.Device(2)
	writeAll := func(dir string) {
		for i := range files {
			a.Write(dir+"/"+strconv.Itoa(i), string(random(1000)))
		}
	}
	writeAll("deleted")
	writeAll("overwritten")
	a.Write("large", string(random(17<<20)))
	bed.Sync()
	want, before := bed.RequireSame(), time.Now().Format(time.RFC3339Nano)
	require.NoError(t, os.RemoveAll(a.Path("deleted")))
	writeAll("overwritten")
	bed.Sync()
	b.Run("evict", b.Path("large")).OK()
	awaitHomes(t, bed)
	bed.Kill("block1")
	bed.Kill("block2")

	b.Run("restore", b.Path("deleted")).OK()
	b.Run("rewind", b.Path("overwritten"), "--to", before, "--yes").OK()
	large, err := os.OpenFile(b.Path("large"), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	_, err = large.WriteString("more")
	require.NoError(t, err)
	require.NoError(t, large.Close())
	bed.Sync()
	var status struct {
		Sent int `json:"sent_bytes"`
	}
	b.Run("status", "--json").JSON(&status)
	require.Less(t, status.Sent, 2<<20, "the servers copy among themselves")
	require.Positive(t, status.Sent)
	got := bed.RequireSame()
	require.NotEqual(t, want["large"], got["large"])
	got["large"] = want["large"]
	require.Len(t, got, len(want))
	for name, description := range want {
		require.Equal(t, description, got[name], name)
	}
}

func TestARestoreWaitsForTheServersThatHoldItsContent(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1).WithoutVault()
	d := bed.Device(1)
	bed.Kill("block3")
	bed.Kill("block4")
	d.Write("notes", "first")
	d.Wait()
	d.Write("notes", "second")
	d.Wait()
	first := d.History("notes")[0].Revision
	// A gateway's cache would answer for the servers.
	for _, name := range []string{"block1", "block2", "gateway1", "gateway2"} {
		bed.Kill(name)
	}
	for _, name := range []string{"block3", "block4", "gateway1", "gateway2"} {
		bed.Restart(name)
	}
	bed.AwaitReady("block3")
	bed.AwaitReady("block4")
	d.Wait()

	restored := make(chan testbed.Result, 1)
	go func() { restored <- d.Run("restore", d.Path("notes"), "--revision", first) }()
	select {
	case early := <-restored:
		t.Fatalf("the restore ended with no copy in reach: %s%s", early.Stdout, early.Stderr)
	case <-time.After(2 * time.Second):
	}
	bed.Restart("block1")
	(<-restored).OK()
	require.Equal(t, "first", d.Read("notes"))
}
