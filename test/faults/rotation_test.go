package faults

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/testbed"
	"vouch/internal/wire"
)

func (l *load) home(server string) string { return filepath.Dir(l.Server(server).Dir) }

func (l *load) runAs(dir string, args ...string) testbed.Result {
	return testbed.Run(l.t, append([]string{"admin", "--admin", dir}, args...)...)
}

// awaitMoved returns once exactly these have not moved to the given authority.
func (l *load) awaitMoved(authority uint32, except ...string) {
	l.t.Helper()
	l.eventually("all have moved but "+strings.Join(except, " "), func() bool {
		var r cluster.Rotation
		l.RunAdmin("authority", "status", "--json").JSON(&r)
		var names []string
		for _, who := range r.NotMoved {
			names = append(names, who.Name)
		}
		return r.Authority == authority && strings.Join(names, " ") == strings.Join(except, " ")
	})
}

// forgeries returns what someone with only a signing key can make: listed names with other keys, and newcomers.
func forgeries(t *testing.T, key *identity.Authority) (forged []*identity.Credentials) {
	base, err := key.Issue(identity.Admin, "forger", time.Now())
	require.NoError(t, err)
	for role, name := range map[identity.Role]string{
		identity.Admin: "admin", identity.Meta: "meta1", identity.Block: "block1", identity.Gateway: "gateway1", identity.Device: "dev1", identity.Enrolling: "dev1",
	} {
		for _, joined := range []uint64{0, 1 << 40} {
			own := identity.NewKey()
			certificate, err := key.Sign(identity.Peer{Role: role, Name: name, Key: identity.PublicKey(own), Joined: joined}, time.Now())
			require.NoError(t, err)
			credentials, err := base.Join(own, certificate)
			require.NoError(t, err)
			forged = append(forged, credentials)
		}
	}
	return forged
}

// obtains lists what the holder can get from one server. Renewals come first, since any other call may end the connection.
func obtains(ctx context.Context, holder *identity.Credentials, address string, role identity.Role) (got []string) {
	server, err := rpc.Dialer{Credentials: holder}.Dial(ctx, address, role, nil)
	if err != nil {
		return nil
	}
	defer server.Close()
	request := &wire.CertificateRequest{PublicKey: holder.Peer().Key, Device: holder.Peer().Name, PresentedKey: holder.Peer().Key}
	for name, err := range map[string]error{
		"renewal":        failure(wire.MetaRenew.Do(ctx, server, &wire.Empty{})),
		"device renewal": failure(wire.GatewayRenew.Do(ctx, server, request)),
		"enrolment":      failure(wire.GatewayEnrol.Do(ctx, server, request)),
		"signing key":    failure(wire.MetaFetchKey.Do(ctx, server, &wire.Empty{})),
		"map":            failure(wire.MetaLocate.Do(ctx, server, &wire.LocateRequest{})),
		"progress":       failure(wire.ServerProgress.Do(ctx, server, &wire.Empty{})),
		"blocks":         failure(wire.ProbeBlocks.Do(ctx, server, &wire.ProbeRequest{})),
		"standing":       failure(wire.GatewayStanding.Do(ctx, server, &wire.Empty{})),
		"welcome":        failure(wire.GatewayHello.Do(ctx, server, &wire.HelloRequest{TellsHeld: true})),
	} {
		if err == nil {
			got = append(got, name)
		}
	}
	return got
}

func failure[Reply any](_ Reply, err error) error { return err }

// obtainedBy lists all that the holders get from the servers.
func (l *load) obtainedBy(holders ...*identity.Credentials) []string {
	got := make([][]string, len(holders))
	var trying sync.WaitGroup
	for i, holder := range holders {
		trying.Go(func() {
			for _, server := range l.Servers {
				got[i] = append(got[i], obtains(l.t.Context(), holder, server.Address, identity.Role(server.Role))...)
			}
		})
	}
	trying.Wait()
	return slices.Concat(got...)
}

// requireWorthless also tries an authority that the key's holder drew to pass for the next.
func (l *load) requireWorthless(key *identity.Authority) {
	l.t.Helper()
	next, err := key.Successor(time.Now())
	require.NoError(l.t, err)
	require.Empty(l.t, l.obtainedBy(forgeries(l.t, key)...))
	require.Empty(l.t, l.obtainedBy(forgeries(l.t, next)...))
}

func (l *load) signingKey(server string) *identity.Authority {
	key, err := identity.LoadAuthority(l.home(server))
	require.NoError(l.t, err)
	return key
}

func (l *load) copyOf(server string) *identity.Credentials {
	credentials, err := identity.LoadCredentials(l.home(server))
	require.NoError(l.t, err)
	return credentials
}

func (l *load) enrol(token string) testbed.Result {
	return testbed.Run(l.t, "enrol", strings.TrimSpace(token), "--state", l.t.TempDir(), "--mount", l.t.TempDir())
}

func TestRotatingTheAuthorityFailsNoSave(t *testing.T) {
	t.Parallel()
	l := loadOn(t, testbed.Start(t, 3))
	first, away, ana := l.signingKey("meta1"), l.Device(3), t.TempDir()
	require.Contains(t, l.obtainedBy(forgeries(t, first)...), "blocks", "the forgeries work while their key signs")
	copies := []*identity.Credentials{l.copyOf("meta1"), l.copyOf("meta2"), l.copyOf("block1"), l.copyOf("gateway1")}
	require.Contains(t, l.obtainedBy(copies...), "signing key")
	l.RunAdmin("server", "rekey", "block1", "gateway1").OK()
	l.survives("two servers changed their keys")
	l.RunAdmin("add-admin", "ana", ana).OK()
	early, late := l.RunAdmin("device", "add", "early").OK(), l.RunAdmin("device", "add", "late").OK()
	l.RunAdmin("authority", "retire").Fails(1, "nothing to retire")
	away.Run("pause").OK()
	away.Write("unsent", "unsent")
	for _, name := range []string{"meta3", "block4", "gateway2"} {
		l.Kill(name)
	}
	l.survives("three servers killed")

	require.Regexp(t, `(?s)Authority 2 signs.*meta3.*block4.*gateway2.*ana.*dev3`, l.RunAdmin("authority", "rotate").OK())
	l.awaitMoved(2, "meta3", "block4", "gateway2", "ana", "dev3")
	l.survives("rotated")
	require.Empty(t, l.obtainedBy(copies...))
	l.RunAdmin("server", "rekey", "block1").Fails(1, "retired first")
	l.requireWorthless(first)
	l.enrol(early).OK()
	l.RunAdmin("device", "revoke", "early").OK()
	l.RunAdmin("authority", "retire").Fails(1, "5 have not moved")
	l.RunAdmin("authority", "retire", "--force").OK()
	l.survives("retired")
	l.enrol(late).Fails(1, "retired authority")
	l.enrol(l.RunAdmin("device", "add", "late").OK()).OK()
	l.RunAdmin("device", "revoke", "late").OK()

	for _, name := range []string{"meta3", "block4", "gateway2"} {
		l.revive(name)
	}
	l.awaitMoved(2, "ana", "dev3")
	l.survives("the three returned")
	l.requireWorthless(first)

	// The command, and then a metadata server, are killed as soon as a key has been drawn.
	second := l.signingKey("meta3")
	require.Equal(t, 2, second.Number())
	rotating := exec.Command(testbed.Program, "admin", "authority", "rotate", "--admin", l.Admin)
	require.NoError(t, rotating.Start())
	l.eventually("a key is drawn", func() bool {
		drawn, _ := filepath.Glob(filepath.Join(l.Dir, "meta*", "authority-next-*"))
		return len(drawn) > 0 || l.signingKey("meta1").Number() > 2
	})
	require.NoError(t, rotating.Process.Kill())
	l.Kill("meta1")
	require.Error(t, rotating.Wait())
	l.revive("meta1")
	l.RunAdmin("authority", "rotate").OK()
	l.awaitMoved(3, "ana", "dev3")
	l.RunAdmin("authority", "retire", "--force").OK()
	l.survives("rotated again, through a crash")
	l.requireWorthless(second)

	// Those who missed both rotations need nobody's help.
	away.Run("resume").OK()
	away.Wait()
	l.runAs(ana, "folder", "list").OK()
	l.awaitMoved(3)
	l.finish()
	require.Equal(t, "unsent", l.Device(1).Read("unsent"))
}

// A restarted metadata server waits for all its peers, so one that missed the rotation must renew with no majority.
func TestAClusterRestartsWithAServerThatMissedTheRotation(t *testing.T) {
	t.Parallel()
	l := &load{Bed: testbed.Start(t, 1), t: t}
	l.Kill("meta3")
	l.RunAdmin("authority", "rotate").OK()
	l.RunAdmin("authority", "retire", "--force").OK()
	for _, name := range []string{"meta1", "meta2", "block1", "gateway1", "dev1"} {
		l.Kill(name)
	}
	require.NoError(t, os.Remove(filepath.Join(l.home("meta1"), identity.ServersFile)))
	require.NoError(t, os.RemoveAll(l.Server("meta3").Dir))
	l.Resume(2)
	l.Device(1).Write("saved", "saved")
	require.Len(t, l.RequireSame(), 1)
	l.awaitMoved(2)
	require.Equal(t, 2, l.signingKey("meta3").Number())
}

// The release gave each administrator the signing key. It is too old to be upgraded while it runs.
func TestAReleasedClusterRotatesOnceItIsUpgraded(t *testing.T) {
	if *from == "" {
		t.Skip("-from names no released program")
	}
	t.Parallel()
	bed, upgrade := testbed.StartFrom(t, *from, 2)
	colleagues := map[string]string{"ana": t.TempDir(), "ben": t.TempDir(), "cy": t.TempDir(), "di": t.TempDir()}
	for name, dir := range colleagues {
		require.NoError(t, exec.Command(*from, "admin", "add-admin", name, dir, "--admin", bed.Admin).Run())
	}
	upgradeStopped(bed, upgrade)
	for _, device := range bed.Devices {
		bed.Shutdown(device.Name)
		bed.Restart(device.Name)
	}
	l := loadOn(t, bed)
	old := l.signingKey("meta1")
	l.survives("upgraded")
	for _, name := range []string{"ana", "ben"} {
		l.runAs(colleagues[name], "folder", "list").OK()
	}
	require.Contains(t, l.RunAdmin("remove-admin", "di").Stderr, "does not yet keep them out")
	l.runAs(colleagues["di"], "folder", "list").Fails(1, "has been removed")
	l.RunAdmin("authority", "rotate").Fails(2, "ben (key ")
	l.RunAdmin("authority", "rotate", "--keep", "cy").Fails(1, "cy is not listed")
	l.Kill("block4")
	l.RunAdmin("authority", "rotate", "--keep", "ana").Fails(1, "block4 has to show its key")
	l.revive("block4")
	l.RunAdmin("authority", "rotate", "--keep", "ana").OK()
	l.runAs(colleagues["ana"], "folder", "list").OK()
	l.runAs(colleagues["ben"], "folder", "list").Fails(1, "has been removed")
	l.runAs(colleagues["cy"], "folder", "list").Fails(1, "has been removed")
	l.awaitMoved(2)
	l.requireWorthless(old)
	l.RunAdmin("authority", "retire").OK()
	l.finish()
}

var rotations = flag.Int("rotations", 0, "how many times to crash a rotation or a retirement at a random moment")

func TestRotationsSurviveCrashesAtAnyMoment(t *testing.T) {
	if *rotations == 0 {
		t.Skip("-rotations is 0")
	}
	l, random := startLoad(t), rand.New(rand.NewPCG(1, 1))
	interrupt := func(within time.Duration, args ...string) {
		victims := [][]string{
			{"meta1"}, {"meta2"}, {"meta3"}, {"gateway1", "block2"}, {"meta1", "meta2", "meta3", "gateway1", "gateway2", "block1"},
		}[random.IntN(5)]
		command := exec.Command(testbed.Program, append([]string{"admin", "--admin", l.Admin}, args...)...)
		require.NoError(t, command.Start())
		time.Sleep(time.Duration(random.Int64N(int64(within))))
		for _, name := range victims {
			l.Signal(name, syscall.SIGKILL)
		}
		_, _ = command.Process.Kill(), command.Wait() // It may have ended.
		for _, name := range victims {
			l.Kill(name)
			l.Restart(name)
		}
		for _, name := range victims {
			l.AwaitReady(name)
		}
		l.survives("%v killed in %v, after %q", victims, args, strings.Split(l.RunAdmin("audit").OK(), "\n")[1])
	}
	for round := range uint32(*rotations) {
		interrupt(500*time.Millisecond, "authority", "rotate")
		l.RunAdmin("authority", "rotate").OK()
		l.awaitMoved(round + 2)
		interrupt(200*time.Millisecond, "authority", "retire")
		l.RunAdmin("authority", "retire").OK()
	}
	l.finish()
}
