package meta_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestLocksOutlastALeaderAndLapseWithTheirDevice(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		folder := c.newFolder("art")
		for _, name := range []string{"gone", "present", "demoted"} {
			key := bytes.Repeat([]byte(name[:1]), 32)
			c.change(&wire.Change{
				AddDevices:  []*wire.Device{{Name: name, TokenKey: key}},
				Memberships: []*wire.Membership{{Folder: "art", Device: name, Permission: wire.Permission_WRITE}},
			})
			_, err := c.gateway.Certificate(c.ctx, &wire.CertificateRequest{Device: name, PresentedKey: key, PublicKey: key})
			require.NoError(t, err)
		}
		sight := func(devices ...string) {
			for _, name := range devices {
				seen := &wire.Sighting{Device: name, TimeNs: time.Now().UnixNano() + c.elapsed.Load()}
				require.NoError(t, c.gateway.ReportSightings(c.ctx, &wire.Sightings{Sightings: []*wire.Sighting{seen}}))
			}
		}
		sight("gone", "present", "demoted")
		for name, request := range map[string]*wire.LockRequest{
			"a": {Device: "gone", Automatic: true}, "b": {Device: "gone"}, "c": {Device: "present", Automatic: true}, "d": {Device: "demoted"},
		} {
			request.Folder, request.File = folder, c.commit(folder, create(name, name)).File
			_, err := c.gateway.Lock(c.ctx, request)
			require.NoError(t, err)
		}
		await := func(want string) {
			c.eventually(func() bool {
				sight("present")
				reply, err := c.admin.Locks(c.ctx, &wire.LocksRequest{Folder: folder, WithPaths: true})
				return err == nil && string(bytes.Join(reply.Paths, nil)) == want
			}, want)
		}
		c.shardLeader().stop()
		await("abcd")
		c.change(&wire.Change{Memberships: []*wire.Membership{{Folder: "art", Device: "demoted", Permission: wire.Permission_READ}}})
		await("abc")
		c.elapsed.Add(int64(time.Hour))
		await("bc")
		c.elapsed.Add(int64(72 * time.Hour))
		await("c")
	})
}
