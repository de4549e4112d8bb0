//go:build linux

package specimens

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device"
	"vouch/internal/meta/metaclient"
	"vouch/internal/testbed"
	"vouch/internal/wire"
)

// A studio's specimen has what takes people to make: groups, sites, marks, conflicts, locks and administrators' decisions.
func TestWriteAStudio(t *testing.T) {
	archive := newArchive(t, "studio")
	bed := testbed.Start(t, 2)
	ana, ben := bed.Device(1), bed.Device(2)
	admin := func(lines ...string) {
		for _, line := range lines {
			bed.RunAdmin(strings.Fields(line)...).OK()
		}
	}
	admin("user add ana ben cy dee", "user assign ana dev1", "user assign ben dev2", "group add crew ana ben cy",
		"folder create audio old", "member add audio group:crew", "member add shared user:dee --read-only", "token add --group farm",
		"site add london --subnet 127.20.0.0/16 --no-neighbours", "site assign london dev1", "device add lost --user cy")
	require.Eventually(t, func() bool { _, err := os.Stat(ana.Path("../audio")); return err == nil }, testbed.Patience, 50*time.Millisecond)
	for _, name := range []string{"marked", "raced", "locked", "secret", "../audio/take"} {
		ana.Write(name, "by ana")
	}
	bed.Sync()
	ana.Write("../audio/take", "the second take")
	ana.Run("lock", ana.Path("locked")).OK()
	require.NoError(t, exec.Command("sh", "-c", `printf 'by ben' >"$0"`, ben.Path("marked")).Run())
	bed.Sync()
	ben.Run("pause").OK()
	ben.Write("raced", ben.Read("raced")+" and ben")
	ana.Write("raced", "by ana again")
	ana.Wait()
	ben.Run("resume").OK()
	bed.Sync()
	require.Error(t, exec.Command("sh", "-c", `exec >"$0"; printf half; kill -9 $$`, ana.Path("../audio/take")).Run())
	require.Eventually(t, func() bool { return ana.Status().Quarantined == 1 }, testbed.Patience, 50*time.Millisecond)
	admin("folder rename audio sound", "folder drop-history sound --yes", "purge shared/secret --yes", "folder delete old --yes",
		"group remove crew cy", "user disable dee", "device revoke lost")
	require.Eventually(t, func() bool { _, err := os.Stat(ana.Path("../sound")); return err == nil }, testbed.Patience, 50*time.Millisecond)
	bed.Sync()
	require.Eventually(t, func() bool { return bed.RunAdmin("fsck").Code == 0 }, testbed.Patience, 100*time.Millisecond)
	killAndPack(t, bed, "dev2", archive)
}

func TestEveryStudioOpens(t *testing.T) {
	eachSpecimen(t, "studio", func(t *testing.T, s *specimen) {
		ctx := patiently(t)
		ana, folder := s.startDevice()
		ana.Pause()
		requireAnasFiles(t, ana, folder)
		meta := s.startServers().Meta.(*metaclient.Client)
		ana.Resume()
		require.NoError(t, ana.Wait(ctx))
		requireAnasFiles(t, ana, folder)
		requireAccess(ctx, t, meta)
		requireDecisions(ctx, t, meta)

		var versions []device.Version
		require.NoError(t, ana.Log(ctx, device.LogRequest{Path: "shared/marked"}, func(page []device.Version) { versions = append(versions, page...) }, nil))
		require.Len(t, versions, 2)
		require.Equal(t, []string{"ana", "", "ben"}, []string{versions[0].User, versions[0].Doubt, versions[1].User})
		require.Contains(t, versions[1].Doubt, "ana on dev1")
		require.NoError(t, ana.Restore(ctx, "shared/marked", versions[0].Revision))
		require.NoError(t, ana.Wait(ctx))
		require.Zero(t, ana.Status().Doubted)
		wasLocked, err := ana.Unlock(ctx, "shared/locked")
		require.NoError(t, err)
		require.True(t, wasLocked)
	})
}

func requireAnasFiles(t *testing.T, ana *device.Device, folder string) {
	for pattern, want := range map[string]string{
		"marked": "by ben", "raced": "by ana again", "raced?*": "by ana and ben", "locked": "by ana", "../sound/take": "the second take",
	} {
		paths, _ := filepath.Glob(filepath.Join(folder, pattern))
		require.Len(t, paths, 1, pattern)
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		require.Equal(t, want, string(content), pattern)
	}
	require.Len(t, testbed.Tree(t, folder), 4)
	status := ana.Status()
	require.Equal(t, []int{1, 1, 0, 0}, []int{status.Doubted, status.Conflicts, status.Held, status.Repaired})
	items, err := ana.Quarantine().List()
	require.NoError(t, err)
	require.Len(t, items, 1)
	kept, err := os.ReadFile(items[0].File)
	require.NoError(t, err)
	require.Equal(t, []string{"take", "half"}, []string{filepath.Base(items[0].Path), string(kept)})
}

func requireAccess(ctx context.Context, t *testing.T, meta *metaclient.Client) {
	var facts []string
	for _, party := range []*wire.Party{wire.UserNamed("ana"), wire.UserNamed("ben"), wire.UserNamed("cy"), wire.UserNamed("dee"), wire.GroupNamed("crew")} {
		detail, err := meta.Party(ctx, party)
		require.NoError(t, err)
		fact := fmt.Sprintf("%s: disabled %t, %d users", party.Name, detail.Party.Disabled, detail.Party.Users)
		for _, grant := range detail.Grants {
			fact += fmt.Sprintf(", %v %s", grant.Permission, grant.Folder.Name)
		}
		for _, device := range detail.Devices {
			fact += fmt.Sprintf(", %s revoked %t", device.Name, device.Revoked)
		}
		facts = append(facts, fact)
	}
	sites, err := meta.Sites(ctx)
	require.NoError(t, err)
	for _, listed := range sites.Sites {
		facts = append(facts, fmt.Sprintf("%s: %v %v, no neighbours %t", listed.Site.Name, listed.Site.Subnets, listed.Assigned, listed.Site.NoNeighbours))
	}
	require.Equal(t, []string{
		"ana: disabled false, 0 users, dev1 revoked false",
		"ben: disabled false, 0 users, dev2 revoked false",
		"cy: disabled false, 0 users, lost revoked true",
		"dee: disabled true, 0 users, READ shared",
		"crew: disabled false, 2 users, WRITE sound",
		"london: [127.20.0.0/16] [dev1], no neighbours true",
	}, facts)

	tokens, err := meta.FarmTokens(ctx, &wire.ListRequest{})
	require.NoError(t, err)
	require.Len(t, tokens.Tokens, 1)
	deleted, err := meta.DeletedFolders(ctx, &wire.ListRequest{})
	require.NoError(t, err)
	require.Len(t, deleted.Folders, 1)
}

func requireDecisions(ctx context.Context, t *testing.T, meta *metaclient.Client) {
	decided, err := meta.Decisions(ctx, &wire.DecisionsRequest{})
	require.NoError(t, err)
	var restrictions, drops, purges int
	for _, decision := range decided.All {
		switch {
		case decision.Restriction != nil:
			restrictions++
		case decision.Order.GetDropHistory():
			drops++
		case len(decision.Order.GetPurges()) > 0:
			purges++
		}
	}
	want := 4
	if strings.HasSuffix(t.Name(), "/v6.tar.gz") {
		want = 3 // That release did not log a folder's deletion.
	}
	require.Equal(t, []int{want, 1, 1}, []int{restrictions, drops, purges}, "%v", decided)
}
