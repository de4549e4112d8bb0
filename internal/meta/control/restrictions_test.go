package control

import (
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
	require.Equal(t, []string{"ana", "frozen", "reader", "removed", "revoked"}, changes.ChangedDevices)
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
		require.Empty(t, g.keptBy("ana").All, when)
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

func TestOldRestrictionsAreNotHandedOut(t *testing.T) {
	g := sharedGroup(t)
	g.grant("removed", wire.Permission_NONE)
	g.now = g.now.Add(restrictionMemory)
	g.grant("reader", wire.Permission_READ)
	require.Len(t, g.keptBy("ana").All, 1)
}
