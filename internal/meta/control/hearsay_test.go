package control

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// hear takes a list from ana that authority 1 signed, just after the restore.
func (g *group) hear(list *wire.Restrictions) {
	heeded, err := Hearsay(g, list, "ana", 1, time.UnixMicro(int64(loadState(g).Restored)))
	require.NoError(g.t, err)
	g.apply(&wire.ControlCommand{Reimpose: heeded})
}

// forged is later than any true decision before the first restore.
func (g *group) forged(name string, kind wire.Restriction_Kind, permission wire.Permission) *wire.Restrictions {
	one := &wire.Restriction{Device: name, Kind: kind, Permission: permission, Version: math.MaxUint64, TimeNs: 1}
	if kind == wire.Restriction_MEMBERSHIP {
		one.Folder = g.access("ana").Grants[0].Folder.Id
	}
	return &wire.Restrictions{All: []*wire.Restriction{one}}
}

func TestHearsayKeepsOutWhomItsKeeperKnewToBeOut(t *testing.T) {
	g := sharedGroup(t)
	g.change(&wire.Change{CreateFolders: []string{"other"}, Memberships: []*wire.Membership{{Folder: "other", Device: "revoked", Permission: wire.Permission_WRITE}}})
	restore := g.backUp()
	g.grant("removed", wire.Permission_NONE)
	g.grant("reader", wire.Permission_READ)
	g.grant("revoked", wire.Permission_READ)
	g.change(&wire.Change{FreezeDevices: []string{"frozen"}, RevokeDevices: []string{"revoked"}})
	kept := g.keptBy("ana")
	restore()
	g.hear(kept)
	require.Empty(t, g.access("removed").Grants)
	require.Equal(t, wire.Permission_READ, g.permission("reader"))
	require.True(t, g.access("frozen").Frozen)
	require.False(t, g.access("revoked").Device.Revoked)
	require.Len(t, g.access("revoked").Grants, 1)
	require.Equal(t, "other", g.access("revoked").Grants[0].Folder.Name)
	require.Empty(t, g.keptBy("ana").All, "it is not signed anew")

	g.grant("removed", wire.Permission_WRITE)
	g.grant("revoked", wire.Permission_WRITE)
	g.change(&wire.Change{ThawDevices: []string{"frozen"}})
	g.hear(kept)
	require.Equal(t, wire.Permission_WRITE, g.permission("removed"))
	require.Len(t, g.access("revoked").Grants, 2)
	require.False(t, g.access("frozen").Frozen)
}

func TestHearsayNeitherLiftsNorBlocksAProvenDecision(t *testing.T) {
	g := sharedGroup(t)
	restore := g.backUp()
	g.grant("removed", wire.Permission_NONE)
	g.grant("reader", wire.Permission_NONE)
	stale := g.keptBy("ana")
	g.grant("reader", wire.Permission_WRITE)
	g.change(&wire.Change{FreezeDevices: []string{"frozen"}})
	proven := g.keptBy("ana")
	restore()
	for range 2 {
		g.hear(g.forged("removed", wire.Restriction_MEMBERSHIP, wire.Permission_READ))
		g.hear(stale)
		g.apply(&wire.ControlCommand{Reimpose: proven})
	}
	g.hear(g.forged("removed", wire.Restriction_MEMBERSHIP, wire.Permission_WRITE))
	g.hear(g.forged("frozen", wire.Restriction_FREEZE, wire.Permission_WRITE))
	g.hear(stale)
	require.Empty(t, g.access("removed").Grants)
	require.Equal(t, wire.Permission_WRITE, g.permission("reader"))
	require.True(t, g.access("frozen").Frozen)
}

func TestHearsayCountsOnlyFromAColleagueSoonAfterARestore(t *testing.T) {
	g := sharedGroup(t)
	heeds := func(keeper string, list *wire.Restrictions, authority uint32, after time.Duration) bool {
		heeded, err := Hearsay(g, list, keeper, authority, time.UnixMicro(int64(loadState(g).Restored)).Add(after))
		require.NoError(t, err)
		return len(heeded.All) > 0
	}
	removal, freeze := g.forged("removed", wire.Restriction_MEMBERSHIP, 0), g.forged("frozen", wire.Restriction_FREEZE, 0)
	require.False(t, heeds("ana", removal, 2, 0), "nothing was lost")
	g.backUp()()
	kv.Save(g, MapKey(), &wire.ClusterMap{Restore: &wire.Restore{Authority: 2}})
	for _, list := range []*wire.Restrictions{removal, freeze} {
		require.True(t, heeds("ana", list, 2, 0))
		require.False(t, heeds("stranger", list, 2, 0))
		require.False(t, heeds("ana", list, 1, 0), "that was replaced before the backup")
		require.False(t, heeds("ana", list, 2, restrictionMemory+time.Hour))
		list.All[0].Restored = loadState(g).Restored
		require.False(t, heeds("ana", list, 2, 0), "it claims to be from after the restore")
	}
}
