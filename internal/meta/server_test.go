package meta_test

import (
	"context"
	"crypto/x509"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vouch/internal/identity"
	"vouch/internal/meta/tunnel"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestFiftyRacersWhileTheFloorRises(t *testing.T) {
	inCluster(t, 2, func(t *testing.T, c *cluster) {
		folder, base := c.newFolder("shared"), create("cover.psd", "base")
		c.commit(folder, base)
		var racers errgroup.Group
		var winners, copies atomic.Int32
		for i := range 50 {
			racers.Go(func() error {
				if i%5 == 0 {
					if _, err := c.admin.RaiseFloor(c.ctx, wire.ShardOf(folder)); err != nil {
						return err
					}
				}
				op := write(base, fmt.Sprint(i))
				for epoch := uint64(0); ; {
					reply, err := c.gateway.Commit(c.ctx, &wire.ShardCommit{Folder: folder, Device: fmt.Sprint("dev", i), Ops: []*wire.Op{op}, Epoch: epoch})
					switch {
					case err != nil:
						return err
					case reply.Reconfirm:
						epoch = reply.Epoch
						continue
					case reply.Outcomes[0].Result == wire.Outcome_APPLIED:
						winners.Add(1)
					case reply.Outcomes[0].Result == wire.Outcome_CONFLICT_COPY:
						copies.Add(1)
					}
					return nil
				}
			})
		}
		require.NoError(t, racers.Wait())
		require.Equal(t, []int32{1, 49}, []int32{winners.Load(), copies.Load()})
		snapshot, err := c.gateway.Snapshot(c.ctx, &wire.SnapshotRequest{Folder: folder})
		require.NoError(t, err)
		require.Len(t, snapshot.Revisions, 50)
		retained, _, err := c.admin.Retained(c.ctx, wire.ShardOf(folder), wire.BlockKey{})
		require.NoError(t, err)
		require.Len(t, retained, 51)
		activity, err := c.admin.Activity(c.ctx, &wire.ActivityRequest{Limit: 1})
		require.NoError(t, err)
		require.Len(t, activity.Devices, 1)
	})
}

func TestCommitsAndEventsSurviveTheLeader(t *testing.T) {
	for name, fail := range map[string]func(*node){
		"killed": func(n *node) { n.stop() },
		"muted":  func(n *node) { n.mute.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, 1, func(t *testing.T, c *cluster) {
				folder := c.newFolder("shared")
				var mu sync.Mutex
				var starts, beats int
				var last uint64
				var gap bool
				following, stop := context.WithCancel(c.ctx)
				defer stop()
				go func() {
					_ = c.gateway.Follow(following, 1, nil, func(event *wire.ShardEvent) {
						mu.Lock()
						defer mu.Unlock()
						if event.Started {
							starts, beats, last = starts+1, 0, 0
						} else if !event.Ended && len(event.Commits) == 0 {
							beats++
						}
						for _, commit := range event.Commits {
							gap = gap || last != 0 && commit.Revisions[0].Seq != last+1
							last = commit.Revisions[0].Seq
						}
					})
				}()
				heard := func(condition func() bool) {
					c.eventually(func() bool { mu.Lock(); defer mu.Unlock(); return condition() }, "events")
				}
				heard(func() bool { return beats > 0 })
				for i := range 40 {
					if i == 20 {
						for _, n := range c.nodes {
							c.eventually(func() bool { return n.server.Ready() == nil }, "ready")
						}
						fail(c.shardLeader())
					}
					began := time.Now()
					require.EqualValues(t, i+1, c.commit(folder, create(fmt.Sprint(i), "x")).Seq)
					if i == 20 {
						t.Log("failover took", time.Since(began))
					}
				}
				heard(func() bool { return starts > 1 && beats > 0 })
				heard(func() bool { return !gap })
				log, err := c.gateway.Log(c.ctx, &wire.LogRequest{Folder: folder})
				require.NoError(t, err)
				require.Len(t, log.Revisions, 40)
			})
		})
	}
}

func TestAnElectionLeavesTheOthersReady(t *testing.T) {
	inCluster(t, 8, func(t *testing.T, c *cluster) {
		for _, n := range c.nodes {
			c.eventually(func() bool { return n.server.Ready() == nil }, "ready")
		}
		c.nodes["meta1"].stop()
		require.Never(t, func() bool {
			return c.nodes["meta2"].server.Ready() != nil || c.nodes["meta3"].server.Ready() != nil
		}, time.Second, time.Millisecond)
	})
}

func TestWithoutAMajorityTheErrorSaysWhy(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		folder := c.newFolder("shared")
		c.nodes["meta1"].stop()
		c.nodes["meta2"].stop()
		c.eventually(func() bool { return c.nodes["meta3"].server.Ready() != nil }, "not ready")
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		defer cancel()
		_, err := c.gateway.Commit(ctx, &wire.ShardCommit{Folder: folder, Ops: []*wire.Op{create("a", "x")}, Epoch: 1})
		require.True(t, rpc.Retryable(err))
		require.ErrorContains(t, err, "meta3")
	})
}

func TestRetentionNeedsAMajoritysClocks(t *testing.T) {
	for name, skew := range map[string]time.Duration{"right": 0, "a year ahead": 365 * day, "a year behind": -365 * day} {
		for _, wrong := range []string{"leader", "follower", "one of the two left"} {
			t.Run(wrong+" "+name, func(t *testing.T) {
				inCluster(t, 1, func(t *testing.T, c *cluster) {
					folder, old := c.newFolder("shared"), create("a", "old")
					c.commit(folder, old)
					victim := c.shardLeader()
					other := c.nodes[map[bool]string{true: "meta2", false: "meta1"}[victim.Name == "meta1"]]
					if wrong == "follower" {
						victim = other
					}
					victim.skew.Store(int64(skew))
					c.commit(folder, write(old, "new"))
					retainedOn := func(days time.Duration) int {
						c.pass(days * day)
						require.NoError(t, c.admin.Expire(c.ctx, 1))
						keys, _, err := c.admin.Retained(c.ctx, 1, wire.BlockKey{})
						require.NoError(t, err)
						return len(keys)
					}
					if wrong == "one of the two left" {
						for _, n := range c.nodes {
							c.eventually(func() bool { return n.server.Ready() == nil }, "ready")
						}
						other.stop()
					}
					require.Equal(t, 2, retainedOn(0))
					require.Equal(t, 2, retainedOn(89))
					if wrong == "one of the two left" && skew != 0 {
						require.Equal(t, 2, retainedOn(91), "two clocks that disagree expire nothing")
						return
					}
					require.Equal(t, 1, retainedOn(91))
					require.Equal(t, 1, retainedOn(3000), "the current revision stays")
					released, through, err := c.admin.Released(c.ctx, 1)
					require.NoError(t, err)
					require.Equal(t, []wire.BlockKey{{Folder: folder, Hash: wire.Sum([]byte("old"))}}, released)
					unreferenced, err := c.admin.Unreferenced(c.ctx, 1, append(released, wire.BlockKey{Folder: folder, Hash: wire.Sum([]byte("new"))}))
					require.NoError(t, err)
					require.Equal(t, released, unreferenced)
					require.NoError(t, c.admin.ForgetReleased(c.ctx, 1, through))
				})
			})
		}
	}
}

func TestNoRevisionHasTheTimeOfOneWrongClock(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		folder := c.newFolder("shared")
		for i, skew := range []time.Duration{365 * day, 0, -day, day, 0} {
			leader := c.shardLeader()
			for _, n := range c.nodes {
				if n != leader { // It may have led before, and only one clock is to be wrong.
					n.skew.Store(0)
				}
			}
			leader.skew.Store(int64(skew))
			outcome := c.commit(folder, create(fmt.Sprint("f", i), "x"))
			history, err := c.gateway.History(c.ctx, &wire.HistoryRequest{Folder: folder, Revision: outcome.Revision})
			require.NoError(t, err)
			require.WithinDuration(t, time.Now(), time.Unix(0, history.Revisions[0].TimeNs), time.Hour)
		}
	})
}

func TestEnrolmentRenewalAndRevocation(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		token, key, thief := identity.PublicKey(identity.NewKey()), identity.PublicKey(identity.NewKey()), identity.PublicKey(identity.NewKey())
		c.change(&wire.Change{
			CreateFolders: []string{"shared"}, AddDevices: []*wire.Device{{Name: "dev1", TokenKey: token}},
			Memberships: []*wire.Membership{{Folder: "shared", Device: "dev1", Permission: wire.Permission_WRITE}},
		})
		certify := func(presented, wanted []byte) rpc.Code {
			reply, err := c.gateway.Certificate(c.ctx, &wire.CertificateRequest{Device: "dev1", PresentedKey: presented, PublicKey: wanted})
			if err == nil {
				certificate, err := x509.ParseCertificate(reply.Certificate)
				require.NoError(t, err)
				peer, err := identity.PeerOf(certificate)
				require.NoError(t, err)
				require.Equal(t, identity.Peer{Role: identity.Device, Name: "dev1", Key: wanted}, peer)
			}
			return rpc.CodeOf(err)
		}
		require.Equal(t, rpc.Denied, certify(thief, thief))
		require.Equal(t, rpc.OK, certify(token, key))
		require.Equal(t, rpc.OK, certify(token, key), "a lost reply")
		require.Equal(t, rpc.Denied, certify(token, thief), "a used token")
		require.Equal(t, rpc.OK, certify(key, key))

		access, err := c.gateway.Access(c.ctx, &wire.AccessRequest{Device: "dev1"})
		require.NoError(t, err)
		require.Len(t, access.Grants, 1)
		c.change(&wire.Change{RevokeDevices: []string{"dev1"}})
		heard, err := c.gateway.Watch(c.ctx, &wire.WatchRequest{AfterVersion: access.Version, MapVersion: math.MaxUint64})
		require.NoError(t, err)
		require.Equal(t, []string{"dev1"}, heard.ChangedDevices)
		access, err = c.gateway.Access(c.ctx, &wire.AccessRequest{Device: "dev1"})
		require.NoError(t, err)
		require.Empty(t, access.Grants)
		require.Equal(t, rpc.Denied, certify(key, key))
		require.Equal(t, rpc.Denied, certify(token, key))

		_, err = c.admin.Renew(c.ctx)
		require.NoError(t, err)
		_, err = c.gateway.Renew(c.ctx)
		require.Equal(t, rpc.Denied, rpc.CodeOf(err), "it is not in the map")
	})
}

func TestRolesAndBadRequestsAreRefused(t *testing.T) {
	inCluster(t, 2, func(t *testing.T, c *cluster) {
		folder := c.newFolder("shared")
		code := func(_ any, err error) rpc.Code { return rpc.CodeOf(err) }
		require.Equal(t, rpc.Denied, code(c.gateway.Change(c.ctx, &wire.Change{CreateFolders: []string{"mine"}})))
		require.Equal(t, rpc.Denied, code(c.gateway.RaiseFloor(c.ctx, 1)))
		require.Equal(t, rpc.Denied, code(c.client(identity.Block, "block1").Log(c.ctx, &wire.LogRequest{Folder: folder})))
		device := c.trust.Dialer(identity.Device, "dev1").Client(c.shardLeader().Address, identity.Meta, nil)
		defer device.Close()
		require.Equal(t, rpc.Denied, code(wire.MetaLog.Do(c.ctx, device, &wire.LogRequest{Folder: folder})))
		require.Equal(t, rpc.Denied, code(wire.MetaCommit.Do(c.ctx, device, &wire.CommitBatch{Shard: 1})))
		require.Equal(t, rpc.Denied, code(wire.MetaLocate.Do(c.ctx, device, &wire.LocateRequest{})))
		require.Equal(t, rpc.Denied, code(wire.MetaTunnel.Do(c.ctx, device, &wire.TunnelRequest{Address: c.seeds[1]})))
		detour := tunnel.Through(c.newcomer(identity.Block, "block1"), c.seeds[0], identity.Meta)
		_, err := detour.DialRaw(c.ctx, rpctest.Listen(t).Addr().String())
		require.Equal(t, rpc.NotFound, rpc.CodeOf(err), "a tunnel to anything but a metadata server")
		tunnelled := detour.Client(c.seeds[1], identity.Meta, nil)
		defer tunnelled.Close()
		require.Equal(t, rpc.OK, code(wire.MetaLocate.Do(c.ctx, tunnelled, &wire.LocateRequest{})))
		require.Equal(t, rpc.Denied, code(wire.MetaClock.Do(c.ctx, tunnelled, &wire.Empty{})), "a tunnel does not lend its server's role")

		require.Equal(t, rpc.Invalid, code(c.gateway.Commit(c.ctx, &wire.ShardCommit{Folder: 7})), "the control group")
		require.Equal(t, rpc.NotFound, code(c.gateway.Log(c.ctx, &wire.LogRequest{Folder: wire.FolderID(9, 1)})))
		require.Equal(t, rpc.Invalid, code(c.admin.Unreferenced(c.ctx, 2, []wire.BlockKey{{Folder: folder}})), "another shard's block")
		require.Equal(t, rpc.Invalid, code(c.admin.Change(c.ctx, &wire.Change{RemoveServers: []string{"meta1"}})))
	})
}

func TestALongRewindIsPaged(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		folder := c.newFolder("shared")
		for batch := range 3 {
			var ops []*wire.Op
			for i := range 1000 {
				ops = append(ops, create(fmt.Sprintf("%0250d", batch*1000+i), "x"))
			}
			c.commit(folder, ops...)
		}
		steps, pages := 0, 0
		for request := (&wire.RewindRequest{Folder: folder, Device: "dev1"}); pages == 0 || request.Page != nil; pages++ {
			reply, err := c.admin.Rewind(c.ctx, request)
			require.NoError(t, err)
			steps += len(reply.Steps)
			request = &wire.RewindRequest{Folder: folder, Page: reply.NextPage}
		}
		require.Equal(t, []int{3000, 2}, []int{steps, pages})
	})
}

func TestEveryServerIsReplacedWhileCommitsContinue(t *testing.T) {
	inCluster(t, 2, func(t *testing.T, c *cluster) {
		folder := c.newFolder("shared")
		var committed uint64
		for i := range 3 {
			old, fresh := c.nodes[fmt.Sprint("meta", i+1)], c.newNode(fmt.Sprint("meta", i+4))
			c.start(fresh, nil)
			draining := old.CloneVT()
			draining.State = wire.Server_DRAINING
			c.change(&wire.Change{PutServers: []*wire.Server{fresh.Server, draining}})
			c.eventually(func() bool {
				committed++
				require.Equal(t, committed, c.commit(folder, create(fmt.Sprint(committed), "x")).Seq)
				statuses, err := c.admin.Status(c.ctx)
				require.NoError(t, err)
				return statuses[0].Server == old.Name && statuses[0].Problem == "" && len(statuses[0].Groups) == 0
			}, "an empty server")
			c.change(&wire.Change{RemoveServers: []string{old.Name}})
			old.stop()
			c.seeds = []string{fresh.Address}
		}
		heads, err := c.gateway.Heads(c.ctx, &wire.HeadsRequest{Folders: []uint64{c.newFolder("other"), folder}})
		require.NoError(t, err)
		require.Equal(t, []uint64{0, committed}, []uint64{heads.Heads[0].Seq, heads.Heads[1].Seq})
	})
}
