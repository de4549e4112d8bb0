package control

import (
	"errors"
	"testing"

	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

func TestAClusterWithNoListOfAdministratorsAdmitsNoStranger(t *testing.T) {
	var fault error
	if newGroup(t).trust("stranger", &wire.TrustChange{CheckIn: 1}) == nil {
		fault = errors.New("a name that the old signing key made up got in")
	}
	known.Fails(t, "got in", fault)
}

func TestAReplacedAuthoritysKeyRemovesNobodyAfterARestore(t *testing.T) {
	g := sharedGroup(t)
	g.backUp()()
	g.hear(g.forged("removed", wire.Restriction_MEMBERSHIP, wire.Permission_NONE))
	var fault error
	if len(g.access("removed").Grants) == 0 {
		fault = errors.New("a list that no administrator decided removed a member")
	}
	known.Fails(t, "removed a member", fault)
}
