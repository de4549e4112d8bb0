package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestANodeIsOfEachTokenThatItShowedAndOfOneGroup(t *testing.T) {
	g := studio(t)
	g.steps(&wire.AccessStep{Verb: wire.AccessStep_ADD, Party: wire.GroupNamed("other")})
	enrol := func(n int, token, group, former string) *Result {
		g.addFarmToken(token, group, keyOf(thing{number: n}))
		return g.apply(&wire.ControlCommand{Certify: &wire.CertificateRequest{Device: token, PresentedKey: keyOf(thing{number: n}), PublicKey: keyOf(thing{}), Former: former}})
	}
	node := enrol(1, "t1", "crew", "").Enrolled
	require.ErrorContains(t, enrol(2, "t2", "other", node).Refusal, "another --state")
	require.NoError(t, enrol(3, "t3", "crew", node).Refusal)
	require.Equal(t, wire.Permission_WRITE, g.permission(node))
	require.True(t, isNodeOf(g, "t1", node) && isNodeOf(g, "t3", node))
	g.steps(&wire.AccessStep{Verb: wire.AccessStep_REVOKE_NODES, Name: "t3"})
	require.NotNil(t, lastDecision(g, &wire.Restriction{Device: node, Kind: wire.Restriction_REVOCATION, Key: keyOf(thing{})}), "a restore must not forget it")

	g.now = g.now.Add(25 * time.Hour)
	absent, err := AbsentNodes(g, g.now)
	require.NoError(t, err)
	require.Equal(t, []string{node}, absent)
	g.apply(&wire.ControlCommand{Lapse: &wire.Lapse{Nodes: absent}})
	require.False(t, isNodeOf(g, "t1", node) || isNodeOf(g, "t3", node))
}
