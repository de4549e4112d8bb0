package cluster

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/placement"
	"vouch/internal/health"
	"vouch/internal/identity"
	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

// planIn has a server in the zone of each letter. A dash names none.
func planIn(metas, blocks string) (p Plan) {
	for role, zones := range map[identity.Role]string{identity.Meta: metas, identity.Block: blocks} {
		for i, zone := range zones {
			p.Servers = append(p.Servers, ServerPlan{Name: fmt.Sprint(role, i+1), Role: role, Address: fmt.Sprint("127.0.0.1:", len(p.Servers)+1), Zone: strings.Trim(string(zone), "-")})
		}
	}
	return p
}

func TestAPlanWarnsOfSharedZones(t *testing.T) {
	require.Empty(t, planIn("abc", "aabbcc").Warnings())
	require.Empty(t, planIn("aabc", "abc").Warnings(), "no group is on both")
	require.Contains(t, planIn("aab", "abc").Warnings()[0], `meta1, meta2 share zone "a"`)
	for _, metas := range []string{"aaabc", "aabbc", "aaaabc", "aa--", "aaa---", "aab-", "-----"} {
		require.Empty(t, planIn(metas, "abc").Warnings(), metas)
	}
}

func TestAPlanWarnsOfARoleThatOneZoneCanStop(t *testing.T) {
	require.Empty(t, planIn("-", "---").Warnings(), "it names no zone")
	require.Contains(t, strings.Join(planIn("ab", "abc").Warnings(), ""), "zones that have metadata servers: 2.")
	p := planIn("abc", "abc")
	for i, zone := range []string{"a", "a", "b"} {
		p.Servers = append(p.Servers, ServerPlan{Name: fmt.Sprint("gateway", i), Role: identity.Gateway, Address: fmt.Sprint("127.0.0.1:", 100+i), Zone: zone})
		require.Equal(t, zone == "a", strings.Contains(strings.Join(p.Warnings(), ""), `every gateway is in zone "a"`))
	}
}

func TestADrainIntoOneZoneIsRefused(t *testing.T) {
	m, err := planIn("abc", "aaabc").clusterMap()
	require.NoError(t, err)
	require.False(t, leavesOneZone(placement.New(m), "block4"))
	m.Server("block5").State = wire.Server_DRAINING
	require.True(t, leavesOneZone(placement.New(m), "block4"))
	require.False(t, leavesOneZone(placement.New(m), "meta1"))
}

func TestAZoneIsOneHoweverItIsTyped(t *testing.T) {
	for _, typed := range []string{"Zürich", "ZÜRICH", "zürich ", "\tzürich", "zu\u0308rich", "\ufeffzürich\u00a0", "zürich\r"} {
		in := func(metas, blocks string) Plan {
			p := planIn(metas, blocks)
			for i, server := range p.Servers {
				p.Servers[i].Zone = strings.NewReplacer("z", "zürich", "Z", typed).Replace(server.Zone)
			}
			return p
		}
		m, err := in("zZbc", "zZbc").clusterMap()
		require.NoError(t, err)
		require.False(t, placement.New(m).Safe([]*wire.Server{m.Server("block1"), m.Server("block2")}), "%q", typed)
		require.True(t, placement.New(m).Safe([]*wire.Server{m.Server("block2"), m.Server("block3")}), "%q", typed)
		for _, group := range m.Groups {
			require.NotSubset(t, group.Servers, []string{"meta1", "meta2"}, "%q", typed)
		}
		require.Contains(t, strings.Join(in("zZb", "abc").Warnings(), ""), `meta1, meta2 share zone "zürich"`)
		require.Contains(t, strings.Join(in("abc", "zZb").Warnings(), ""), "zones that have block servers: 2.")
	}
}

func TestAHostIsOneZoneUnlessThePlanSaysOtherwise(t *testing.T) {
	p := planIn("---", "---r-")
	for i, host := range []string{"a", "b", "c", "a", "A", "c", "c", "b"} {
		name := map[bool]string{true: fmt.Sprint("meta", i+1), false: fmt.Sprint("block", i-2)}[i < 3]
		p.Servers[slices.IndexFunc(p.Servers, func(s ServerPlan) bool { return s.Name == name })].Address = fmt.Sprintf("%s.invalid:%d", host, i+1)
	}
	m, err := p.clusterMap()
	require.NoError(t, err)
	for name, zone := range map[string]string{"meta1": "a.invalid", "block1": "a.invalid", "block2": "a.invalid", "block3": "r", "meta3": "r", "block5": "b.invalid"} {
		require.Equal(t, zone, m.Server(name).Zone, name)
	}
	require.Empty(t, p.Warnings())
	require.Equal(t, "r", zoneAmong(m.Servers, &wire.Server{Address: "c.invalid:99"}), "one that is added")

	m.Server("block2").Zone = ""
	require.Contains(t, strings.Join(health.ZoneWarnings(m), ""), "share the host a.invalid but no zone")
}

func TestAMachineWithTwoNamesIsOneZone(t *testing.T) {
	p := planIn("a", "")
	for i, host := range []string{"localhost", "127.0.0.1", "b.invalid", "c.invalid"} {
		p.Servers = append(p.Servers, ServerPlan{Name: fmt.Sprint("block", i+1), Role: identity.Block, Address: fmt.Sprintf("%s:%d", host, 10+i)})
	}
	m, err := p.clusterMap()
	require.NoError(t, err)
	var fault error
	if placement.New(m).Safe([]*wire.Server{m.Server("block1"), m.Server("block2")}) {
		fault = errors.New("two copies on it count as safe")
	}
	known.Fails(t, "count as safe", fault)
}
