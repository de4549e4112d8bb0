package backup_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/config"
	"vouch/internal/demo"
	"vouch/internal/device"
	"vouch/internal/identity"
	"vouch/internal/node"
	"vouch/internal/testbed"
)

// artist keeps changing the files in a directory of its own, and knows what they should be.
type artist struct {
	dev   testbed.Device
	files map[string]string
	steps atomic.Int64
}

func (a *artist) work(t *testing.T, seed uint64, stop *atomic.Bool) {
	random := rand.New(rand.NewPCG(seed, 0))
	pick := func() string { return fmt.Sprintf("%s/d%d/f%d", a.dev.Name, random.IntN(4), random.IntN(25)) }
	for ; !stop.Load(); time.Sleep(5 * time.Millisecond) {
		name, other, step := pick(), pick(), a.steps.Add(1)
		text, exists := a.files[name]
		switch verb := random.IntN(10); {
		case exists && verb == 0:
			assert.NoError(t, os.Remove(a.dev.Path(name)))
			delete(a.files, name)
		case exists && verb <= 2 && name != other:
			assert.NoError(t, os.MkdirAll(filepath.Dir(a.dev.Path(other)), 0o755))
			assert.NoError(t, os.Rename(a.dev.Path(name), a.dev.Path(other)))
			a.files[other] = text
			delete(a.files, name)
		default:
			a.files[name] = strings.Repeat(fmt.Sprintln(a.dev.Name, "at step", step), 1+random.IntN(2000))
			a.dev.Write(name, a.files[name])
		}
	}
}

func goOn(t *testing.T, artists []*artist, steps int64) {
	for _, a := range artists {
		goal := a.steps.Load() + steps
		require.Eventually(t, func() bool { return a.steps.Load() >= goal }, testbed.Patience, 10*time.Millisecond)
	}
}

func copyTree(t *testing.T, from, to string) {
	out, err := exec.Command("cp", "-a", from, to).CombinedOutput()
	require.NoError(t, err, "%s", out)
}

func awaitReady(t *testing.T, servers []cluster.ServerPlan) {
	ctx, cancel := context.WithTimeout(t.Context(), testbed.Patience)
	defer cancel()
	for _, server := range servers {
		require.NoError(t, node.AwaitReady(ctx, "http://"+server.HTTP+"/ready"), server.Name)
	}
}

func newFolder(t *testing.T, bed *testbed.Bed, name string) uint64 {
	bed.RunAdmin("folder", "create", name).OK()
	admin, err := cluster.OpenAdmin(bed.Admin)
	require.NoError(t, err)
	defer admin.Close()
	folder, err := admin.Meta.Folder(t.Context(), name)
	require.NoError(t, err)
	return folder.Id
}

func start(t *testing.T, log string, args ...string) *demo.Child {
	child, err := demo.Start(demo.Process{Argv: append([]string{testbed.Program}, args...), Log: log})
	require.NoError(t, err)
	t.Cleanup(child.Stop)
	return child
}

func enrol(t *testing.T, bed *testbed.Bed, dev testbed.Device) *demo.Child {
	token := bed.RunAdmin("device", "add", "newcomer", "--write", "shared").OK()
	dev.Run("enrol", strings.TrimSpace(token), "--mount", dev.Mount).OK()
	t.Cleanup(func() { _ = device.FreeMemory(dev.State) })
	client := start(t, dev.State+".log", "device", "--state", dev.State)
	dev.Wait()
	return client
}

// The runbook in docs/backup.md, while three devices save without a pause.
func TestAClusterIsLostAndRestoredUnderLoad(t *testing.T) {
	t.Parallel()
	bed, safe := testbed.Start(t, 4), t.TempDir()
	archive, stolen := filepath.Join(safe, "backups"), bed.Device(4)
	first, second := bed.Device(1), bed.Device(2)
	first.Write("history", "first")
	first.Wait()
	first.Write("history", "second")
	first.Write("large", noise(1, 9<<20))
	bed.Sync()
	unspent := bed.RunAdmin("device", "add", "invited", "--write", "shared").OK()

	var artists []*artist
	var stop atomic.Bool
	var working sync.WaitGroup
	defer working.Wait()
	defer stop.Store(true)
	for n := 1; n <= 3; n++ {
		a := &artist{dev: bed.Device(n), files: map[string]string{}}
		artists = append(artists, a)
		working.Go(func() { a.work(t, uint64(n), &stop) })
	}
	goOn(t, artists, 60)
	take(bed, archive)
	bed.RunAdmin("gc", "--grace", "0").OK()
	take(bed, archive)
	backups(t, "verify", archive).OK()

	// What the backup misses.
	second.Write("late/large", noise(2, 9<<20))
	second.Write("history", "third")
	stolen.Write("orphan", "its author is gone")
	stolen.Wait()
	second.Wait()
	first.Wait()
	bed.RunAdmin("device", "revoke", stolen.Name).OK()
	missed := newFolder(t, bed, "missed")
	newcomer := bed.Device(1)
	newcomer.Device = demo.Device{State: filepath.Join(safe, "state"), Mount: filepath.Join(safe, "mount")}
	client := enrol(t, bed, newcomer)
	newcomer.Write("newcomer", "enrolled after the backup")
	newcomer.Wait()
	goOn(t, artists, 100)

	old := filepath.Join(safe, "old")
	require.NoError(t, os.Mkdir(old, 0o700))
	for _, server := range bed.Servers {
		bed.Kill(server.Name)
	}
	for _, name := range []string{"admin", "meta1", "meta2", "meta3", "block1", "block2", "block3", "block4", "gateway1", "gateway2"} {
		require.NoError(t, os.Rename(filepath.Join(bed.Dir, name), filepath.Join(old, name)))
	}
	goOn(t, artists, 30)

	// Every server has a new address, but for one gateway.
	plan, err := cluster.LocalPlan(3, 4, 2)
	require.NoError(t, err)
	plan.Servers[7].Address, plan.Servers[7].Listen = bed.Server("gateway1").Address, bed.Server("gateway1").Address
	planFile := filepath.Join(safe, "plan.toml")
	require.NoError(t, config.Save(planFile, plan))
	restoreInit := func(authority string) testbed.Result {
		return testbed.Run(t, "admin", "restore", "init", archive, planFile, bed.Dir, "--authority", authority)
	}
	stranger, err := identity.NewAuthority(time.Now())
	require.NoError(t, err)
	require.NoError(t, stranger.Save(safe))
	restoreInit(safe).Fails(1, "is the wrong one")
	restoreInit(filepath.Join(old, "meta2", identity.AuthorityFile)).OK()
	restoreInit(filepath.Join(old, "meta2")).Fails(1, "already holds an identity")

	// A metadata disk of the lost cluster is refused. A block server's is put to use.
	copyTree(t, filepath.Join(old, "meta1", "data"), bed.Server("meta1").Dir)
	testbed.Run(t, bed.Server("meta1").Argv[1:]...).Fails(1, "belongs to another cluster")
	require.NoError(t, os.RemoveAll(bed.Server("meta1").Dir))
	copyTree(t, filepath.Join(old, "block1", "data"), bed.Server("block1").Dir)
	for _, server := range bed.Servers[:7] {
		bed.Restart(server.Name)
	}
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").Fails(1, "has not finished")
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("gc", "--grace", "0").OK()
	bed.RunAdmin("fsck", "--repair").OK()
	bed.RunAdmin("restore", "open", bed.Dir).Fails(2, "--none-revoked")
	bed.RunAdmin("restore", "open", bed.Dir, "--revoked", "dev44").Fails(1, `no device "dev44"`)
	require.NoDirExists(t, filepath.Join(bed.Dir, "gateway1"))
	bed.RunAdmin("restore", "open", bed.Dir, "--revoked", stolen.Name).OK()
	bed.Restart("gateway1")
	bed.Restart("gateway2")
	for _, a := range artists {
		a.dev.Wait()
		bed.RunAdmin("gc", "--grace", "0").OK()
	}
	stop.Store(true)
	working.Wait()

	require.False(t, newcomer.Status().Connected)
	client.Stop()
	enrol(t, bed, newcomer)

	bed.Devices = bed.Devices[:3]
	tree := bed.RequireSame()
	require.NotContains(t, bed.RunAdmin("audit").OK(), "have lost what they acknowledged", "a restore is no rollback")
	want := map[string]string{"history": "third", "large": noise(1, 9<<20), "late/large": noise(2, 9<<20), "newcomer": "enrolled after the backup"}
	for _, a := range artists {
		for name, text := range a.files {
			want[name] = text
		}
	}
	for name, kind := range tree {
		if kind != "directory" {
			require.True(t, want[name] == bed.Device(3).Read(name), name)
			delete(want, name)
		}
	}
	require.Empty(t, want)
	chain := first.History("history")
	require.Len(t, chain, 3)
	require.Equal(t, "first", first.Run("cat", first.Path("history"), "--revision", chain[0].Revision).OK())
	require.Equal(t, second.Name, chain[2].Device)
	var kept []struct{ ID, Path string }
	first.Run("quarantine", "list", "--json").JSON(&kept)
	first.Run("quarantine", "restore", kept[slices.IndexFunc(kept, func(k struct{ ID, Path string }) bool { return k.Path == "shared/orphan" })].ID).OK()
	bed.Sync()
	require.Equal(t, "its author is gone", second.Read("orphan"))
	bed.RunAdmin("fsck", "--repair").OK()

	// Nothing that was shut out, or may have been, is let back in.
	require.False(t, stolen.Status().Connected)
	testbed.Run(t, "enrol", strings.TrimSpace(unspent), "--state", filepath.Join(safe, "invited"), "--mount", filepath.Join(safe, "unused")).Fails(1, "not the current token")
	copyTree(t, filepath.Join(bed.Admin, "admin.toml"), filepath.Join(old, "admin", "admin.toml"))
	require.NoError(t, os.RemoveAll(filepath.Join(old, "admin", identity.ServersFile)))
	testbed.Run(t, "admin", "--admin", filepath.Join(old, "admin"), "folder", "list").Fails(1, "removed")
	require.NotEqual(t, missed, newFolder(t, bed, "another"), "a member of the one would send its work to the other")
	bed.RunAdmin("restore", "load", archive).Fails(1, "no restore is under way")

	// A founder that loses its disk is given the restored state too, and backups go on where they were.
	bed.Kill("meta1")
	require.NoError(t, os.RemoveAll(bed.Server("meta1").Dir))
	bed.Restart("meta1")
	for _, name := range []string{"meta2", "meta3"} {
		awaitReady(t, plan.Servers[:3])
		bed.Kill(name)
		require.NoError(t, os.RemoveAll(bed.Server(name).Dir))
		bed.Restart(name)
	}
	require.Equal(t, chain, first.History("history"))
	require.Equal(t, 3, take(bed, archive).Number)
	require.Equal(t, 1, holds(t, archive, noise(1, 64)))
}
