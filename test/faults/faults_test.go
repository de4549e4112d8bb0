// Package faults breaks the real servers, one way after another, while real
// devices save and read through their mounts.
package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/demo"
	"vouch/internal/health"
	"vouch/internal/node"
	"vouch/internal/sim/fleet"
	"vouch/internal/testbed"
)

func TestMain(m *testing.M) { testbed.Main(m) }

// The first metadata server leads the control group. Devices choose their gateway, so both are hit.
var (
	everyRole = []string{"meta1", "block1", "gateway1", "gateway2"}
	withDisks = []string{"meta1", "block1"}
)

func (l *load) revive(names ...string) {
	l.t.Helper()
	for _, name := range names {
		l.Restart(name)
	}
	for _, name := range names {
		l.AwaitReady(name)
	}
}

func TestAnyServerCanBeKilledOrPaused(t *testing.T) {
	l := startLoadWithVault(t)
	for _, name := range everyRole {
		l.Kill(name)
		l.survives("%s killed", name)
		l.revive(name)
		l.survives("%s back", name)
	}
	for _, name := range everyRole { // Not straight after its death, when no device would be using a gateway.
		l.Signal(name, syscall.SIGSTOP)
		l.survives("%s paused", name)
		l.Signal(name, syscall.SIGCONT)
		l.AwaitReady(name)
		l.survives("%s resumed", name)
	}
	l.finishWithVault()
}

var buildSimulator = sync.OnceValues(func() (string, error) {
	path := testbed.Program + "-sim"
	if output, err := exec.Command("go", "build", "-o", path, "vouch/cmd/vouch-sim").CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, output)
	}
	return path, nil
})

// rewire replaces a server's process by one whose network can be broken.
func (l *load) rewire(name string) (set func(fleet.Link)) {
	simulator, err := buildSimulator()
	require.NoError(l.t, err)
	l.Shutdown(name)
	log, err := os.OpenFile(l.Server(name).Log, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(l.t, err)
	defer log.Close()
	cmd := exec.Command(simulator, "server", filepath.Join(l.Dir, name, node.SettingsFile), "--supervised", "--partitionable")
	cmd.Stderr = log
	orders, err := cmd.StdinPipe()
	require.NoError(l.t, errors.Join(err, cmd.Start()))
	l.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	l.AwaitReady(name)
	return func(link fleet.Link) {
		_, err := orders.Write([]byte{byte(link)})
		require.NoError(l.t, err)
	}
}

func TestAnyServerCanBeCutOffEitherWayOrSlowed(t *testing.T) {
	for _, fault := range []struct {
		name string
		link fleet.Link
	}{{"cut off", fleet.CutOff}, {"deaf", fleet.Deaf}, {"mute", fleet.Mute}, {"slow", fleet.Slow}} {
		t.Run(fault.name, func(t *testing.T) {
			l := startLoadWithVault(t)
			links := map[string]func(fleet.Link){}
			for _, name := range everyRole {
				links[name] = l.rewire(name)
			}
			l.awaitFlow()
			l.takeWorst()
			for _, name := range everyRole {
				links[name](fault.link)
				l.survives("%s %s", name, fault.name)
				links[name](fleet.Connected)
				l.AwaitReady(name)
				l.survives("%s reconnected", name)
			}
			l.finishWithVault()
		})
	}
}

func TestAnyServerOutlastsASlowOrFullDisk(t *testing.T) {
	l := startLoad(t)
	for _, name := range withDisks {
		l.Shutdown(name)
		disk, unmount := mountBadDisk(t, l.Server(name).Dir)
		restore := sync.OnceFunc(func() { l.Shutdown(name); unmount() })
		t.Cleanup(restore)
		l.revive(name)
		l.survives("%s restarted", name)
		disk.slow.Store(true)
		l.survives("%s takes %v for each fsync", name, slowSync)
		l.survives("%s still does", name)
		disk.slow.Store(false)
		l.eventually("the cluster is well", func() bool { return l.RunAdmin("cluster", "status").Code == 0 })
		disk.full.Store(true)
		l.eventually("the status blames the full disk", func() bool {
			return regexp.MustCompile(name + `: .*(space|full)`).MatchString(l.RunAdmin("cluster", "status").Stderr)
		})
		l.survives("%s full", name)
		l.RunAdmin("cluster", "status").Fails(1, name)
		disk.full.Store(false)
		l.AwaitReady(name)
		l.survives("%s has room again", name)
		restore()
		l.revive(name)
	}
	l.finish()
}

// Once it is ready, a second server is killed, so that the first has to count.
func TestAnyServerReturnsWithAnEmptyOldOrRottenDisk(t *testing.T) {
	for first, second := range map[string]string{"meta1": "meta2", "block1": "block2"} {
		t.Run(first, func(t *testing.T) {
			l := startLoad(t)
			dir := l.Server(first).Dir
			l.Kill(first)
			require.NoError(t, os.CopyFS(dir+".old", os.DirFS(dir)))
			l.revive(first)
			l.survives("%s restarted", first)
			for _, damage := range []struct {
				name string
				do   func()
			}{
				{"old", func() { require.NoError(t, errors.Join(os.RemoveAll(dir), os.Rename(dir+".old", dir))) }},
				{"rotten", func() { rot(t, dir) }},
				{"empty", func() { require.NoError(t, os.RemoveAll(dir)) }},
			} {
				l.Kill(first)
				damage.do()
				l.revive(first)
				l.survives("%s back with its disk %s", first, damage.name)
				l.awaitThreeCopies()
				l.Kill(second)
				l.survives("then %s killed", second)
				l.revive(second)
			}
			l.finish()
		})
	}
}

func TestEveryServerRestartsInTurnAndThenAllAtOnce(t *testing.T) {
	l := startLoadWithVault(t)
	var names []string
	for _, server := range l.Servers {
		names = append(names, server.Name)
		l.Shutdown(server.Name)
		l.revive(server.Name)
	}
	l.survives("a rolling restart")
	for _, name := range names {
		l.Signal(name, syscall.SIGKILL)
	}
	for _, name := range names {
		l.Kill(name)
	}
	l.revive(names...)
	l.awaitFlow()
	t.Logf("all killed at once: the slowest save took %v", l.takeWorst())
	l.finishWithVault()
}

func TestSavesQueueWithoutAMajorityOrASecondCopy(t *testing.T) {
	l := startLoad(t)
	for _, names := range [][]string{{"meta1", "meta2"}, {"block1", "block2", "block3"}} {
		for _, name := range names {
			l.Kill(name)
		}
		l.queues()
		l.revive(names...)
		l.awaitFlow()
	}
	l.finish()
}

func TestTwoFaultsStopMetadataUntilAnAdministratorDecides(t *testing.T) {
	l := startLoadWithVault(t)
	l.RunAdmin("cluster", "recover", "--accept-loss").Fails(1, "no group is waiting")
	l.Kill("meta1")
	l.Kill("meta2")
	l.Restart("meta2")
	l.queues()
	l.eventually("the status names the server that is awaited", func() bool {
		status := l.RunAdmin("cluster", "status")
		return status.Code == 1 && strings.Contains(status.Stderr, "until it hears from meta1")
	})
	l.RunAdmin("cluster", "recover").Fails(2, "--accept-loss")
	l.RunAdmin("cluster", "recover", "--accept-loss").OK()
	l.awaitFlow()
	l.revive("meta1")
	l.finishWithVault()
}

func (l *load) add(name, role string) {
	addresses, err := cluster.FreeAddresses(2)
	require.NoError(l.t, err)
	home := filepath.Join(l.Dir, name)
	l.RunAdmin("server", "add", name, home, "--role", role, "--address", addresses[0], "--listen", addresses[0], "--http", addresses[1]).OK()
	child, err := demo.Start(demo.Process{
		Name: name, Argv: []string{testbed.Program, "server", "--config", filepath.Join(home, node.SettingsFile)}, Log: filepath.Join(home, "log"),
	})
	require.NoError(l.t, err)
	l.t.Cleanup(child.Stop)
	l.eventually(name+" is ready", func() bool { return node.CheckReady(l.t.Context(), "http://"+addresses[1]+"/ready") == nil })
}

// In the end no founding metadata server or gateway is left.
func TestServersAreAddedDrainedAndRemoved(t *testing.T) {
	l := startLoad(t)
	for _, swap := range [][3]string{
		{"meta", "meta1", "meta4"}, {"meta", "meta2", "meta5"}, {"meta", "meta3", "meta6"},
		{"block", "block1", "block5"}, {"gateway", "gateway1", "gateway3"}, {"gateway", "gateway2", "gateway4"},
	} {
		role, old, fresh := swap[0], swap[1], swap[2]
		l.add(fresh, role)
		l.RunAdmin("server", "drain", old).OK()
		l.RunAdmin("server", "remove", old).OK()
		l.Kill(old)
		l.survives("%s replaced by %s", old, fresh)
	}
	l.finish()
	l.eventually("the cluster is well", func() bool { return l.RunAdmin("cluster", "status").Code == 0 })
}

func TestADeadServerIsReplaced(t *testing.T) {
	l := startLoad(t)
	for _, swap := range [][3]string{{"meta", "meta1", "meta4"}, {"block", "block1", "block5"}} {
		role, dead, fresh := swap[0], swap[1], swap[2]
		l.Kill(dead)
		l.add(fresh, role)
		l.RunAdmin("server", "remove", dead, "--dead").OK()
		l.survives("%s dead, and replaced by %s", dead, fresh)
	}
	l.eventually("meta4 votes everywhere", func() bool {
		var status struct{ Groups []health.Group }
		_ = json.Unmarshal([]byte(l.RunAdmin("cluster", "status", "--json").Stdout), &status) // Else it is empty.
		return len(status.Groups) > 0 && !slices.ContainsFunc(status.Groups, func(g health.Group) bool {
			return !slices.Contains(g.Voters, "meta4") || len(g.Voters) != 3
		})
	})
	l.Kill("meta2")
	l.survives("then meta2 killed")
	l.finish()
}
