package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/demo"
	"vouch/internal/device/sync/syncer"
	"vouch/internal/health"
	"vouch/internal/identity"
	"vouch/internal/node"
	"vouch/internal/rpc"
	"vouch/internal/testbed"
	"vouch/internal/wire"
)

const largeInSite = 3 * wire.BlockSize

func largeContent() string {
	content := make([]byte, largeInSite)
	rand.Read(content)
	return string(content)
}

func connectionOf(d testbed.Device) (c syncer.Connection) {
	d.Run("status", "--json").JSON(&c)
	return c
}

// listens reports whether a device has a TCP port open.
func listens(t *testing.T, bed *testbed.Bed, device string) bool { return portOf(t, bed, device) != 0 }

func portOf(t *testing.T, bed *testbed.Bed, device string) uint64 {
	const addressColumn, stateColumn, inodeColumn, listening = 1, 3, 9, "0A"
	sockets := map[string]bool{}
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", bed.PID(device)))
	require.NoError(t, err)
	for _, descriptor := range descriptors {
		target, _ := os.Readlink(descriptor) // It may have been closed.
		sockets[target] = true
	}
	for _, name := range []string{"tcp", "tcp6"} {
		table, _ := os.ReadFile("/proc/net/" + name) // There may be no IPv6.
		for line := range strings.Lines(string(table)) {
			if row := strings.Fields(line); row[stateColumn] == listening && sockets["socket:["+row[inodeColumn]+"]"] {
				_, digits, _ := strings.Cut(row[addressColumn], ":")
				port, err := strconv.ParseUint(digits, 16, 16)
				require.NoError(t, err)
				return port
			}
		}
	}
	return 0
}

// takesAllFromItsSite has a device return to a new file. A source that a busy machine makes late is rightly passed over, so it may take another.
func takesAllFromItsSite(t *testing.T, bed *testbed.Bed, returning testbed.Device, holder testbed.Device) (names []string) {
	for range 5 {
		name, content := rand.Text(), largeContent()
		names = append(names, name)
		returning.Run("pause").OK()
		bed.Device(1).Write(name, content)
		bed.Device(1).Wait()
		holder.Wait()
		before := connectionOf(returning).ReceivedFrom
		returning.Run("resume").OK()
		returning.Wait()
		require.Equal(t, wire.Sum([]byte(content)), wire.Sum([]byte(returning.Read(name))))
		if after := connectionOf(returning).ReceivedFrom; after.Site-before.Site == largeInSite && after.Servers == before.Servers {
			return names
		}
	}
	t.Fatal("it kept fetching from the servers")
	return nil
}

func TestADeviceInASiteTakesLargeFilesFromItsNeighbour(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 3)
	bed.RunAdmin("site", "add", "x", "--subnet", "10.0.0.0").Fails(2, "like 10.20.0.0/16")
	bed.RunAdmin("site", "add", "x", "--subnet", "::ffff:10.0.0.0/104").Fails(2, "like 10.20.0.0/16")
	bed.RunAdmin("site", "assign", "london", "dev2").Fails(1, "no site")
	require.False(t, listens(t, bed, "dev2"))

	bed.RunAdmin("site", "add", "wide", "--subnet", "127.0.0.0/7").OK()
	bed.RunAdmin("site", "add", "london", "--subnet", "127.0.0.1/8").OK()
	bed.RunAdmin("site", "add", "strict", "--no-neighbours").OK()
	bed.RunAdmin("site", "assign", "strict", "dev1").OK()
	soon(t, "each knows its site", func() bool {
		return connectionOf(bed.Device(1)).Site == "strict" && connectionOf(bed.Device(2)).Site == "london" && listens(t, bed, "dev2") && !listens(t, bed, "dev1")
	})
	var devices []health.Device
	bed.RunAdmin("device", "list", "--json").JSON(&devices)
	require.Equal(t, []string{"strict", "london"}, []string{devices[0].Site, devices[1].Site})

	takesAllFromItsSite(t, bed, bed.Device(3), bed.Device(2))
	require.GreaterOrEqual(t, connectionOf(bed.Device(2)).SentTo.Site, int64(largeInSite))
	require.Zero(t, connectionOf(bed.Device(1)).SentTo.Site)
	soon(t, "the site's traffic is counted", func() bool {
		var sites []health.Site
		bed.RunAdmin("site", "list", "--json").JSON(&sites)
		return sites[0].Name == "london" && sites[0].Connected == 2 && sites[0].Received.Site >= largeInSite && sites[0].Received.Servers >= largeInSite
	})

	bed.RunAdmin("site", "unassign", "london", "dev1").Fails(1, "dev1 is assigned to strict")
	bed.RunAdmin("site", "unassign", "strict", "dev2", "dev1").OK()
	soon(t, "its address decides", func() bool { return connectionOf(bed.Device(1)).Site == "london" })
	bed.RunAdmin("site", "remove", "wide").OK()
	bed.RunAdmin("site", "remove", "london").OK()
	soon(t, "its port is closed", func() bool { return !listens(t, bed, "dev2") })
}

func TestADownloadLimitHoldsBackWhatNeighboursSend(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	giver, taker := bed.Device(1), bed.Device(2)
	bed.RunAdmin("site", "add", "london", "--subnet", "127.0.0.0/8").OK()
	soon(t, "it listens", func() bool { return listens(t, bed, "dev1") })
	taker.Run("pause").OK()
	taker.Run("limit", "--download", "256KiB").OK()
	giver.Write("large", largeContent()+largeContent()+largeContent())
	giver.Wait()
	began := time.Now()
	taker.Run("resume").OK()
	soon(t, "some has come", func() bool {
		received := connectionOf(taker).ReceivedFrom
		return received.Site+received.Servers >= 256<<10
	})
	given := connectionOf(giver).SentTo.Site
	require.LessOrEqual(t, given, int64(3+time.Since(began)/time.Second)*wire.BlockSize, "a slow machine is allowed far more than the limit")
}

// startCache puts every device in a new site, "strict", which has cache1.
func startCache(t *testing.T, bed *testbed.Bed, siteFlags ...string) (_ *demo.Child, home string) {
	addresses, err := cluster.FreeAddresses(2)
	require.NoError(t, err)
	home = filepath.Join(bed.Dir, "cache1")
	add := []string{"server", "add", "cache1", home, "--role", "cache", "--address", addresses[0], "--listen", addresses[0], "--http", addresses[1], "--site", "strict"}
	bed.RunAdmin(add[:len(add)-2]...).Fails(1, "needs a site")
	bed.RunAdmin(add...).Fails(1, "no site")
	bed.RunAdmin(append([]string{"site", "add", "strict", "--subnet", "127.0.0.0/8"}, siteFlags...)...).OK()
	bed.RunAdmin(add...).OK()
	bed.RunAdmin("site", "remove", "strict").Fails(1, "cache1")
	cache, err := demo.Start(demo.Process{Name: "cache1", Argv: []string{testbed.Program, "server", "--config", filepath.Join(home, node.SettingsFile)}, Log: filepath.Join(home, "log")})
	require.NoError(t, err)
	t.Cleanup(cache.Stop)
	require.NoError(t, node.AwaitReady(t.Context(), "http://"+addresses[1]+"/ready"))
	return cache, home
}

func TestAnOfficeCacheServesASiteWithoutNeighbours(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 3)
	cache, home := startCache(t, bed, "--no-neighbours")
	names := takesAllFromItsSite(t, bed, bed.Device(3), bed.Device(2))
	require.False(t, listens(t, bed, "dev2"))
	soon(t, "its state is shown", func() bool { return strings.Contains(bed.RunAdmin("cluster", "status").Stdout, " for strict") })

	cached := func() int {
		files, err := filepath.Glob(filepath.Join(home, "data", "cached-blocks", "*", "*"))
		require.NoError(t, err)
		return len(files)
	}
	collect := func(args ...string) { // A busy machine may make it miss one.
		soon(t, "gc reaches the cache", func() bool { return !strings.Contains(bed.RunAdmin(append(args, "--json")...).OK(), "cache1") })
	}
	collect("gc", "--grace", "0s")
	require.GreaterOrEqual(t, cached(), largeInSite/wire.BlockSize, "what is retained stays")
	for _, name := range names {
		bed.RunAdmin("purge", "shared/"+name, "--yes").OK()
	}
	collect("gc")
	require.Zero(t, cached(), "what is purged goes")

	cache.Stop()
	bed.Device(1).Write("without the cache", largeContent())
	bed.RequireSame()
	bed.RunAdmin("purge", "shared/without the cache", "--yes").OK()
	require.Regexp(t, "may remain on .*cache1", bed.RunAdmin("gc").Stderr)
	bed.RunAdmin("server", "remove", "cache1").OK()
}

// The askers are clients that go on asking, as a device that has yet to hear does.
func TestSourcesRefuseAFormerMemberHoweverItsAccessEnded(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 4)
	startCache(t, bed)
	content := largeContent()[:wire.BlockSize]
	bed.Device(1).Write("large", content)
	bed.Sync()
	admin, err := cluster.OpenAdmin(bed.Admin)
	require.NoError(t, err)
	defer admin.Close()
	folder, err := admin.Meta.Folder(t.Context(), demo.Folder)
	require.NoError(t, err)
	servers, err := admin.Meta.FetchMap(t.Context())
	require.NoError(t, err)

	hash := wire.Sum([]byte(content))
	var mux rpc.Mux
	wire.SourceNews.Handle(&mux, func(*rpc.Conn, *wire.SiteNews) {})
	ask := func(device int, role identity.Role, address string) error {
		conn, err := rpc.Dialer{Credentials: credentialsIn(t, bed.Device(device).State)}.Dial(t.Context(), address, role, &mux)
		if err != nil {
			return err
		}
		defer conn.Close()
		wire.SourceNews.Insist(conn, &wire.SiteNews{Notes: []*wire.SiteNote{{Folder: folder.Id, Hash: hash[:], Size: wire.BlockSize, State: wire.SiteNote_WANTS}}})
		_, err = wire.SourceGet.Do(t.Context(), conn, &wire.SiteWant{Folder: folder.Id, Hash: hash[:], Size: wire.BlockSize, Pieces: 1})
		return err
	}
	both := func(device int, answer func(error) bool) func() bool {
		return func() bool {
			return answer(ask(device, identity.Device, fmt.Sprint("127.0.0.1:", portOf(t, bed, "dev1")))) && answer(ask(device, identity.Cache, servers.Server("cache1").Address))
		}
	}
	ends := func(device int, command ...string) {
		soon(t, "a member is served", both(device, func(err error) bool { return err == nil }))
		bed.RunAdmin(command...).OK()
		soon(t, fmt.Sprint("it is refused after ", command), both(device, func(err error) bool { return err != nil && rpc.CodeOf(err) == rpc.Denied }))
	}
	ends(2, "member", "remove", demo.Folder, "dev2")
	ends(3, "device", "revoke", "dev3")
	bed.RunAdmin("user", "add", "ana").OK()
	bed.RunAdmin("user", "assign", "ana", "dev2").OK()
	bed.RunAdmin("group", "add", "crew", "ana").OK()
	bed.RunAdmin("member", "add", demo.Folder, "group:crew").OK()
	ends(2, "group", "remove", "crew", "ana")
	bed.RunAdmin("member", "add", demo.Folder, "user:ana").OK()
	ends(2, "user", "disable", "ana")
}
