package control

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/access"
	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

func makingSCIMToken() *wire.ControlCommand {
	return &wire.ControlCommand{SignIn: &wire.SignInChange{Id: []byte(rand.Text()[:wire.IDSize]), SetScim: &wire.SignIn{ScimTokenSum: []byte("sum")}}}
}

func administered(t *testing.T) *group {
	g := studio(t)
	for _, name := range []string{"eve", "other"} {
		require.NoError(t, g.trust("root", &wire.TrustChange{AddAdmin: subject("admin", name)}))
	}
	return g
}

func (g *group) loggedRestrictions() *wire.Restrictions {
	page, err := Decisions(g, &wire.DecisionsRequest{})
	require.NoError(g.t, err)
	list := &wire.Restrictions{}
	for _, d := range page.All {
		if d.Restriction != nil {
			list.All = append(list.All, d.Restriction)
		}
	}
	return list
}

func TestTheSCIMTokenEndsWithItsMakerAlone(t *testing.T) {
	g := administered(t)
	require.NoError(t, g.as("eve", makingSCIMToken()))
	require.NoError(t, g.trust("root", removing("other")))
	require.True(t, loadSignIn(g).HasSCIMToken())
	require.NoError(t, g.trust("root", removing("eve")))
	require.False(t, loadSignIn(g).HasSCIMToken())
	require.NotEmpty(t, loadSignIn(g).ScimTokenSum, "or anyone at the provider would become a user")
}

func TestAnUpgradeEndsTheSCIMTokenOfOneWhoWasRemovedBefore(t *testing.T) {
	for removed, works := range map[string]bool{"eve": false, "other": true} {
		g := administered(t)
		for i, command := range []*wire.ControlCommand{makingSCIMToken(), {Trust: removing(removed)}} {
			by := []string{"eve", "root"}[i]
			command.Format, command.TimeNs, command.Actor, command.Caller = formats.People, g.now.UnixNano(), by, subject("admin", by)
			result, err := Apply(g, command)
			require.NoError(t, err)
			require.NoError(t, result.Refusal)
		}
		maker, err := SCIMMaker(g)
		require.NoError(t, err)
		require.NoError(t, g.apply(&wire.ControlCommand{SignIn: &wire.SignInChange{Id: make([]byte, wire.IDSize), ScimMaker: maker}}).Refusal)
		require.Equal(t, works, loadSignIn(g).HasSCIMToken())
		require.Equal(t, "eve", loadSignIn(g).ScimBy)
	}
}

func TestAGroupThatGoesBackPastARemovalEndsThoseTokensAgain(t *testing.T) {
	g := administered(t)
	require.NoError(t, g.as("eve", makingSCIMToken()))
	g.invite("eve", "spare")
	before := g.Clone()
	g.now = g.now.Add(time.Minute)
	require.NoError(t, g.trust("root", removing("eve")))
	kept := loadMap(g)
	g.Memory = before
	g.apply(&wire.ControlCommand{Recovery: &wire.Recovery{Map: kept}})
	require.False(t, loadSignIn(g).HasSCIMToken())
	require.False(t, loadDevice(g, "spare").Invited())
}

func TestARevokedInvitationShowsARollbackAndEndsAgain(t *testing.T) {
	g := administered(t)
	g.invite("root", "leaked")
	before := g.Clone()
	require.NoError(t, g.change(&wire.Change{RevokeDevices: []string{"leaked"}}).Refusal)
	kept := g.loggedRestrictions()
	require.Empty(t, forgotten(g, kept))
	g.Memory, kept.Keeper = before, "root"+wire.AdministratorSuffix
	g.apply(&wire.ControlCommand{Reimpose: kept})
	require.False(t, loadDevice(g, "leaked").Invited())
	require.NotNil(t, g.rollback())
	require.NoError(t, g.change(&wire.Change{ClearDevices: []string{"root"}}).Refusal)
	require.Nil(t, g.rollback())
}

func TestANodeThatTheBackupNeverKnewStaysRevoked(t *testing.T) {
	g := studio(t)
	key := subject("enrolling", "farm").PublicKey
	g.addFarmToken("a6875a4e", "crew", key)
	restore := g.backUp()
	enrol := func() *Result {
		return g.apply(&wire.ControlCommand{Certify: &wire.CertificateRequest{Device: "a6875a4e", PresentedKey: key, PublicKey: make([]byte, 32)}})
	}
	require.NoError(t, g.change(&wire.Change{RevokeDevices: []string{enrol().Enrolled}}).Refusal)
	kept := g.loggedRestrictions()
	restore()
	g.apply(&wire.ControlCommand{Reimpose: kept})
	require.ErrorContains(t, enrol().Refusal, "revoked")
}

func TestTokensFromTheConsoleEndWithTheirMakersRole(t *testing.T) {
	g := studio(t)
	ana, err := findParty(g, wire.UserNamed("ana"))
	require.NoError(t, err)
	crew, err := findGroup(g, wire.GroupNamed("crew"))
	require.NoError(t, err)
	g.apply(&wire.ControlCommand{SignIn: &wire.SignInChange{Id: make([]byte, wire.IDSize), SetProvider: &wire.SignIn{Provider: &wire.Provider{Administrators: crew.Id}}}})
	key := subject("enrolling", "any").PublicKey
	token := &wire.FarmToken{Name: "a6875a4e", PublicKey: key, ValidNs: int64(time.Hour), ForgetAfterNs: int64(time.Hour), Maker: ana.Id}
	g.steps(&wire.AccessStep{Verb: wire.AccessStep_ADD_TOKEN, Group: crew, Token: token})
	g.change(&wire.Change{AddDevices: []*wire.Device{{Name: "early", TokenKey: key, Maker: ana.Id}, {Name: "late", TokenKey: key, Maker: ana.Id}}})
	enrol := func(name string) error {
		return g.apply(&wire.ControlCommand{Certify: &wire.CertificateRequest{Device: name, PresentedKey: key, PublicKey: make([]byte, 32)}}).Refusal
	}
	require.NoError(t, enrol("early"))
	require.NoError(t, enrol(token.Name))
	g.steps(access.Each(wire.AccessStep_DISABLE, wire.Party_USER, "ana")...)
	require.ErrorContains(t, enrol("late"), "no longer an administrator")
	require.ErrorContains(t, enrol(token.Name), "revoked")
}
