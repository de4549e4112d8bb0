package control

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

func (g *group) access(name string) *wire.AccessReply {
	reply, err := Access(g, &wire.AccessRequest{Device: name})
	require.NoError(g.t, err)
	return reply
}

func (g *group) keptBy(name string) *wire.Restrictions {
	list := &wire.Restrictions{}
	require.NoError(g.t, list.UnmarshalVT(g.access(name).Restrictions.Restrictions))
	return list
}

func (g *group) grant(name string, permission wire.Permission) {
	require.NoError(g.t, g.change(&wire.Change{Memberships: []*wire.Membership{{Folder: "shared", Device: name, Permission: permission}}}).Refusal)
}

// backUp returns what restores the group as it is now.
func (g *group) backUp() (restore func()) {
	backup := g.Clone()
	return func() {
		number := loadState(g).Restored + 1
		g.Memory = backup.Clone()
		state := loadState(g)
		state.Restored = number
		kv.Save(g, kv.Table(stateTag), state)
	}
}

func sharedGroup(t *testing.T) *group {
	g := newGroup(t)
	g.change(&wire.Change{CreateFolders: []string{"shared"}, AddDevices: []*wire.Device{device("stranger")}})
	for _, name := range []string{"ana", "removed", "reader", "frozen", "revoked"} {
		g.change(&wire.Change{AddDevices: []*wire.Device{device(name)}})
		g.grant(name, wire.Permission_WRITE)
	}
	return g
}

func TestAMemberHandsBackWhatARestoreForgot(t *testing.T) {
	g := sharedGroup(t)
	restore, before := g.backUp(), loadState(g).Version
	g.grant("removed", wire.Permission_NONE)
	changes, err := Changes(g, &wire.WatchRequest{AfterVersion: before})
	require.NoError(t, err)
	require.Equal(t, []string{"removed"}, changes.ChangedDevices)
	require.Len(t, changes.Regrants.Circles, 1)
	for _, name := range []string{"ana", "frozen", "reader", "revoked"} {
		require.Contains(t, g.access(name).Circles, changes.Regrants.Circles[0], name)
	}
	require.NotContains(t, g.access("stranger").Circles, changes.Regrants.Circles[0])
	g.grant("reader", wire.Permission_READ)
	g.change(&wire.Change{FreezeDevices: []string{"frozen"}, RevokeDevices: []string{"revoked"}})
	require.Empty(t, g.keptBy("stranger").All)
	require.Len(t, g.keptBy("removed").All, 1)

	for range 2 { // What was handed back outlasts the next restore too.
		kept := g.keptBy("ana")
		restore()
		g.apply(&wire.ControlCommand{Reimpose: kept})
		require.Empty(t, g.access("removed").Grants)
		require.Equal(t, wire.Permission_READ, g.access("reader").Grants[0].Permission)
		require.True(t, g.access("frozen").Frozen)
		require.True(t, g.access("revoked").Device.Revoked)
		require.Equal(t, wire.Permission_WRITE, g.access("ana").Grants[0].Permission)
		require.Empty(t, forgotten(g, kept))
	}
}

func TestALaterDecisionBeatsARestrictionThatIsHandedBack(t *testing.T) {
	for _, when := range []string{"before the backup", "after the restore"} {
		g := sharedGroup(t)
		restore := g.backUp()
		g.grant("removed", wire.Permission_NONE)
		g.change(&wire.Change{FreezeDevices: []string{"frozen"}})
		kept := g.keptBy("ana")
		if when == "after the restore" {
			restore()
		}
		g.grant("removed", wire.Permission_WRITE)
		g.change(&wire.Change{ThawDevices: []string{"frozen"}})
		for _, one := range g.keptBy("ana").All {
			require.Equal(t, wire.Permission_WRITE, one.Permission, when)
		}
		g.backUp()()
		require.Empty(t, forgotten(g, kept), when)
	}
}

func TestARevocationIsOfOneKey(t *testing.T) {
	g := sharedGroup(t)
	restore := g.backUp()
	g.change(&wire.Change{RevokeDevices: []string{"revoked"}})
	kept := g.keptBy("ana")
	restore()
	successor := device("revoked")
	successor.PublicKey[0] = 1
	require.NoError(t, g.change(&wire.Change{AddDevices: []*wire.Device{successor}, Keep: wire.Change_ALL}).Refusal)
	require.Empty(t, forgotten(g, kept))
}

func TestAKeyThatANewTokenEndedStaysEndedAfterARestore(t *testing.T) {
	g := sharedGroup(t)
	restore := g.backUp()
	require.NoError(t, g.change(&wire.Change{AddDevices: []*wire.Device{{Name: "revoked", TokenKey: make([]byte, 32)}}, Keep: wire.Change_ALL}).Refusal)
	kept := g.keptBy("ana")
	require.Empty(t, forgotten(g, kept))
	restore()
	g.apply(&wire.ControlCommand{Reimpose: kept})
	require.True(t, g.access("revoked").Device.Revoked)
}

func TestANewDeviceIsNotFrozenForALostOneOfItsName(t *testing.T) {
	g := sharedGroup(t)
	restore := g.backUp()
	add := func() {
		require.NoError(t, g.change(&wire.Change{AddDevices: []*wire.Device{device("ben")}}).Refusal)
		g.grant("ben", wire.Permission_WRITE)
	}
	add()
	g.change(&wire.Change{FreezeDevices: []string{"ben"}})
	kept := g.keptBy("ana")
	require.Len(t, kept.All, 1)
	restore()
	add()
	g.backUp()()
	require.Empty(t, forgotten(g, kept))
}

func TestOldRestrictionsAreNotHandedOut(t *testing.T) {
	g := sharedGroup(t)
	g.grant("removed", wire.Permission_NONE)
	g.now = g.now.Add(restrictionMemory)
	g.grant("reader", wire.Permission_READ)
	require.Len(t, g.keptBy("ana").All, 1)
}

func (g *group) permission(name string) wire.Permission {
	if grants := g.access(name).Grants; len(grants) > 0 {
		return grants[0].Permission
	}
	return wire.Permission_NONE
}

func TestTheLastDecisionWinsInWhateverOrderDevicesHandThemBack(t *testing.T) {
	permissions := []wire.Permission{wire.Permission_NONE, wire.Permission_READ, wire.Permission_WRITE}
	for seed := range uint64(300) {
		g, random := sharedGroup(t), rand.New(rand.NewPCG(seed, 0))
		var lists []*wire.Restrictions
		decide := func(times int) {
			for range times {
				g.grant("removed", permissions[random.IntN(3)])
				g.change([]*wire.Change{{FreezeDevices: []string{"frozen"}}, {ThawDevices: []string{"frozen"}}}[random.IntN(2)])
				lists = append(lists, g.keptBy("ana"))
			}
		}
		decide(random.IntN(3))
		restore, permission, isFrozen := g.backUp(), g.permission("removed"), g.access("frozen").Frozen
		decide(1 + random.IntN(4))
		permission, isFrozen = min(permission, g.permission("removed")), isFrozen || g.access("frozen").Frozen
		for range 2 {
			restore()
			for _, i := range random.Perm(len(lists)) {
				g.apply(&wire.ControlCommand{Reimpose: lists[i]})
			}
			require.Equal(t, permission, g.permission("removed"), "seed %d", seed)
			require.Equal(t, isFrozen, g.access("frozen").Frozen, "seed %d", seed)
			lists = []*wire.Restrictions{lists[0], g.keptBy("ana")}
		}
	}
}

func TestNothingIsHandedBackThatAnAdministratorHasSinceTaken(t *testing.T) {
	for name, take := range map[string]func(g *group){
		"removed again": func(g *group) { g.grant("removed", wire.Permission_NONE) },
		"its name reused": func(g *group) {
			g.change(&wire.Change{RevokeDevices: []string{"removed"}})
			require.NoError(t, g.change(&wire.Change{AddDevices: []*wire.Device{device("removed")}}).Refusal)
		},
	} {
		g := sharedGroup(t)
		restore := g.backUp()
		g.grant("removed", wire.Permission_NONE)
		older := g.keptBy("ana")
		g.grant("removed", wire.Permission_WRITE)
		newer := g.keptBy("ana")
		restore()
		g.apply(&wire.ControlCommand{Reimpose: older})
		take(g)
		g.apply(&wire.ControlCommand{Reimpose: newer})
		require.Empty(t, g.access("removed").Grants, name)
	}
}
