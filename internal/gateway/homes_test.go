package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vouch/internal/device/sync/syncer"
	"vouch/internal/gateway"
	"vouch/internal/gateway/homes"
	"vouch/internal/identity"
	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

// team is three devices that share a folder at each gateway.
type team struct {
	*cluster
	devices []*device
	folders []*wire.Folder // By the gateway that is its home.
	saved   int            // In each folder.
}

func startTeam(t *testing.T, gateways int) *team {
	m := &team{cluster: startGateways(t, gateways, gateway.Limits{}), folders: make([]*wire.Folder, gateways)}
	table := &wire.HomeTable{}
	for _, g := range m.gateways {
		table.Gateways = append(table.Gateways, g.address)
	}
	for i := 0; slices.Contains(m.folders, nil); i++ {
		folder := m.change(&wire.Change{CreateFolders: []string{fmt.Sprint("folder", i)}}).Folders[0]
		m.folders[slices.Index(table.Gateways, homes.Of(table, folder.Id, 3)[0])] = folder
	}
	for i := range 3 {
		d := m.join(fmt.Sprint("d", i), wire.Permission_NONE, 0)
		d.roam()
		m.devices = append(m.devices, d)
		for _, folder := range m.folders {
			m.change(&wire.Change{Memberships: []*wire.Membership{{Folder: folder.Name, Device: fmt.Sprint("d", i), Permission: wire.Permission_WRITE}}})
			d.Subscribe(folder.Id, nil)
		}
	}
	m.awaitConnections(3, m.gateways...)
	return m
}

func (m *team) awaitConnections(each int, gateways ...*gatewayNode) {
	m.t.Helper()
	m.eventually(func() bool {
		return !slices.ContainsFunc(gateways, func(g *gatewayNode) bool { return g.count("devices")+g.count("extra_connections") != each })
	})
}

// saveEverywhere has each device save so many files in each folder.
func (m *team) saveEverywhere(files, bytes int) *errgroup.Group {
	var saves errgroup.Group
	m.saved += files * len(m.devices)
	for _, d := range m.devices {
		for _, folder := range m.folders {
			saves.Go(func() (err error) {
				for i := 0; i < files && err == nil; i++ {
					err = d.commitIn(folder.Id, d.create(random(bytes)))
				}
				return err
			})
		}
	}
	return &saves
}

func (d *device) commitIn(folder uint64, ops ...*wire.Op) error {
	return applied(syncer.Commit(d.cluster.ctx, d.Client, syncer.Batch{Folder: folder, Ops: ops, Read: d.read}))
}

// requireAllHeard checks that each revision came once to each device, in its folder's order.
func (m *team) requireAllHeard() {
	m.t.Helper()
	for _, d := range m.devices {
		d.until(func() bool { return len(d.log) >= m.saved*len(m.folders) })
		d.locked(func() {
			for _, folder := range m.folders {
				require.Len(m.t, d.heard[folder.Id], m.saved)
				for i, seq := range d.heard[folder.Id] {
					require.EqualValues(m.t, i+1, seq)
				}
			}
		})
	}
}

func TestRelaysDoNotGrowWithTheGateways(t *testing.T) {
	for _, gateways := range []int{2, 6} {
		t.Run(fmt.Sprint(gateways), func(t *testing.T) {
			rpctest.Simulate(t, func(t *testing.T) {
				const files, bytes = 10, 200 << 10
				m := startTeam(t, gateways)
				ops := func() (each []int) {
					for _, g := range m.gateways {
						each = append(each, g.count("ops_total"))
					}
					return each
				}
				require.NoError(t, m.saveEverywhere(1, 10).Wait()) // A gateway counts a connection before its device uses it.
				m.requireAllHeard()
				received := func() (sum int) { // Relays, and whatever is read back from the block servers.
					for _, g := range m.gateways {
						sum += int(g.upstream.received.Load())
					}
					return sum
				}
				before, opsBefore := received(), ops()
				require.NoError(t, m.saveEverywhere(files, bytes).Wait())
				m.requireAllHeard()
				require.Less(t, received()-before, 3*gateways*files*bytes/10)
				mains := 0
				for i, g := range m.gateways {
					require.Equal(t, 3*files, ops()[i]-opsBefore[i])
					mains += g.count("devices")
				}
				require.Equal(t, 3, mains)
			})
		})
	}
}

func TestADeviceKeepsItsFirstConnectionOnlyAsASecondOne(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		m := startTeam(t, 3)
		for _, d := range m.devices {
			d.Unsubscribe(m.folders[0].Id)
			d.stop()
			d.cable.only.Store(&m.gateways[0].address)
			d.start()
			m.eventually(func() bool { return d.Status().Connected })
			d.roam()
		}
		m.awaitConnections(0, m.gateways[0])
		m.awaitConnections(3, m.gateways[1:]...)

		for _, d := range m.devices {
			d.Unsubscribe(m.folders[1].Id)
			d.stop()
			d.cable.only.Store(&m.gateways[0].address)
			d.start()
			m.eventually(func() bool { return d.Status().Connected })
			d.roam()
		}
		m.awaitConnections(3, m.gateways[0], m.gateways[2])
		m.awaitConnections(0, m.gateways[1])
	})
}

func TestFoldersLeaveAFailedHomeAndMissNothing(t *testing.T) {
	for name, fail := range map[string]func(m *team, i int){
		"stopped": func(m *team, i int) { m.gateways[i].stop() },
		"drained": func(m *team, i int) {
			drained := m.servers[6+i].CloneVT()
			drained.State = wire.Server_DRAINING
			m.change(&wire.Change{PutServers: []*wire.Server{drained}})
		},
		"silent": func(m *team, i int) {
			for _, d := range m.devices {
				d.cable.stall(func(address string) bool { return address == m.gateways[i].address })
			}
		},
		"cut off from the servers": func(m *team, i int) { m.gateways[i].upstream.stall(func(string) bool { return true }) },
	} {
		for i, role := range []string{"main", "extra"} {
			t.Run(name+"/"+role, func(t *testing.T) {
				rpctest.Simulate(t, func(t *testing.T) {
					m := startTeam(t, 3)
					main := slices.IndexFunc(m.gateways, func(g *gatewayNode) bool { return g.address == m.devices[0].Status().Gateway })
					failed := (main + i) % 3
					saves := m.saveEverywhere(30, 1000)
					m.devices[0].until(func() bool { return len(m.devices[0].log) > 10 })
					// The planner may hear that a gateway is cut off before it has sent its devices away.
					reasons := map[string][]string{"stopped": {"closed"}, "silent": {"silent"}, "cut off from the servers": {"sent_away", "rehomed"}}[name]
					moves := func() (sum int) {
						for _, g := range m.gateways {
							for _, reason := range reasons {
								sum += g.count("moves_total", reason)
							}
						}
						return sum
					}
					before := moves()
					fail(m, failed)
					require.NoError(t, saves.Wait())
					require.NoError(t, m.saveEverywhere(1, 10).Wait())
					m.requireAllHeard()
					require.True(t, moves() > before || name == "drained", "the reason is counted")
					if name == "drained" {
						m.awaitConnections(0, m.gateways[failed])
					}
				})
			})
		}
	}
}

func TestAnIdleDeviceLeavesASilentHomeAndReturnsToIt(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		m := startTeam(t, 2)
		idle := m.devices[2]
		home := slices.IndexFunc(m.gateways, func(g *gatewayNode) bool { return g.address != idle.Status().Gateway })
		idle.cable.stall(func(address string) bool { return address == m.gateways[home].address })
		require.NoError(t, m.devices[0].commitIn(m.folders[home].Id, m.devices[0].create(nil)))
		idle.hears(1)
		idle.cable.stalled.Store(nil)
		m.eventually(func() bool {
			before := m.gateways[home].count("ops_total")
			return idle.commitIn(m.folders[home].Id, idle.create(nil)) == nil && m.gateways[home].count("ops_total") > before
		})
		m.awaitConnections(3, m.gateways...)
	})
}

func TestLostAccessHoldsAtEveryHome(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		m := startTeam(t, 2)
		writer, removed, revoked := m.devices[0], m.devices[1], m.devices[2]
		change := &wire.Change{RevokeDevices: []string{"d2"}}
		for _, folder := range m.folders {
			change.Memberships = append(change.Memberships, &wire.Membership{Folder: folder.Name, Device: "d1"})
		}
		m.change(change)
		m.eventually(func() bool { return link.IsDenied(revoked.Status().Err) })
		removed.until(func() bool { return len(removed.grants) == 0 })
		m.eventually(func() bool {
			return m.gateways[0].count("extra_connections")+m.gateways[1].count("extra_connections") == 1
		})
		for _, folder := range m.folders {
			require.NoError(t, writer.commitIn(folder.Id, writer.create(nil)))
			require.True(t, link.IsDenied(removed.commitIn(folder.Id, removed.create(nil))))
			require.True(t, link.IsDenied(revoked.commitIn(folder.Id, revoked.create(nil))))
		}
		writer.until(func() bool { return len(writer.log) == 2 })
		removed.hears(0)
		revoked.hears(0)
	})
}

// deletions has the first device fill a folder. They are under the brake's threshold in one folder, and over it in two.
func (m *team) deletions(folder *wire.Folder) (deletions []*wire.Op) {
	var ops []*wire.Op
	for range 300 {
		op := m.devices[0].create([]byte("a colleague's work"))
		ops = append(ops, op)
		deletions = append(deletions, &wire.Op{Id: random(wire.IDSize), Verb: wire.Op_DELETE, File: op.File, Parent: op.Id, Place: op.Place})
	}
	require.NoError(m.t, m.devices[0].commitIn(folder.Id, ops...))
	return deletions
}

func TestHarmAddsUpAcrossHomes(t *testing.T) {
	for _, together := range []bool{false, true} {
		t.Run(fmt.Sprint("together=", together), func(t *testing.T) {
			rpctest.Simulate(t, func(t *testing.T) {
				m := startTeam(t, 2)
				sick, deletions := m.devices[1], [][]*wire.Op{m.deletions(m.folders[0]), m.deletions(m.folders[1])}
				var deleting errgroup.Group
				if !together {
					deleting.SetLimit(1)
				}
				for i, folder := range m.folders {
					deleting.Go(func() error { return sick.commitIn(folder.Id, deletions[i]...) })
				}
				require.Equal(t, wire.Braked, wire.DeferralIn(deleting.Wait()).GetReason())
			})
		})
	}
}

func TestHarmOutlastsAChangeOfTheMainConnection(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		m := startTeam(t, 3)
		sick, first, second := m.devices[1], m.deletions(m.folders[1]), m.deletions(m.folders[2])
		require.NoError(t, sick.commitIn(m.folders[1].Id, first...))
		m.gateways[0].stop()
		m.eventually(func() bool { return m.gateways[1].count("devices")+m.gateways[2].count("devices") == len(m.devices) })
		require.NoError(t, sick.commitIn(m.folders[0].Id, sick.create(nil))) // Its reply comes after the welcome.
		require.Equal(t, wire.Braked, wire.DeferralIn(sick.commitIn(m.folders[2].Id, second...)).GetReason())
	})
}

func TestAGatewayTellsOfAnotherThatFallsSilent(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startGateways(t, 3, gateway.Limits{})
		var mux rpc.Mux
		silent := make(chan []string, 100)
		wire.DeviceWelcome.Handle(&mux, func(*rpc.Conn, *wire.Welcome) {})
		wire.DeviceSilent.Handle(&mux, func(_ *rpc.Conn, gateways *wire.Gateways) { silent <- gateways.CloneVT().Addresses })
		conn, err := c.enrol("d", wire.Permission_READ).Dial(c.ctx, c.gateways[0].address, identity.Gateway, &mux)
		require.NoError(t, err)
		defer conn.Close()
		require.NoError(t, wire.GatewayOthers.Send(conn, &wire.Gateways{Addresses: []string{c.gateways[2].address}}))
		require.NoError(t, try(c, conn, wire.GatewayHello, &wire.HelloRequest{TellsHeld: true}))
		c.gateways[1].stop()
		c.gateways[2].stop()
		c.eventually(func() bool { return len(silent) > 0 })
		require.Equal(t, []string{c.gateways[2].address}, <-silent)
	})
}
