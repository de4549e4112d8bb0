package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/access"
	"vouch/internal/wire"
)

func (g *group) tryLinks(request *wire.LinkRequest) error {
	if g.ids++; request.Id == nil {
		request.Id = fmt.Appendf(nil, "%016d", g.ids)
	}
	return g.apply(&wire.ControlCommand{Links: request}).Refusal
}

func (g *group) opens() bool {
	_, err := Links(g, &wire.LinkRequest{Open: "secret"}, g.now.UnixNano())
	return err == nil
}

// sharingStudio has ana's browser "web", which has made the link "secret" for 60 days.
func sharingStudio(t *testing.T) (*group, *wire.LinkRequest) {
	g := studio(t)
	g.change(&wire.Change{AddDevices: []*wire.Device{{Name: "web", User: "ana", PublicKey: make([]byte, 32), BrowserByNs: g.now.UnixNano()}}})
	add := &wire.LinkRequest{Device: "web", Add: &wire.Link{Secret: "secret", Folder: g.access("web").Grants[0].Folder.Id, ValidNs: int64(2 * loginAbsence)}}
	require.ErrorContains(t, g.tryLinks(add), "no web front")
	g.apply(&wire.ControlCommand{WebAddress: &wire.WebAddress{Url: "http://localhost"}})
	require.NoError(t, g.tryLinks(add))
	require.True(t, g.opens())
	return g, add
}

func TestALinkEndsWithItsAuthorsAccess(t *testing.T) {
	revoke := func(g *group) { g.change(&wire.Change{RevokeDevices: []string{"web"}}) }
	signOut := func(g *group) {
		require.NoError(t, g.tryLinks(&wire.LinkRequest{Device: "web", HandOver: true}))
		revoke(g)
		require.True(t, g.opens())
	}
	for name, end := range map[string]func(*group){
		"revoked":  revoke,
		"expired":  func(g *group) { g.now = g.now.Add(2 * loginAbsence) },
		"restored": func(g *group) { g.backUp()() },
		"left the group": func(g *group) {
			signOut(g)
			g.steps(access.Grouping(wire.AccessStep_LEAVE, wire.GroupNamed("crew"), "ana")...)
		},
		"disabled and enabled": func(g *group) {
			signOut(g)
			g.steps(append(access.Each(wire.AccessStep_DISABLE, wire.Party_USER, "ana"), access.Each(wire.AccessStep_ENABLE, wire.Party_USER, "ana")...)...)
		},
		"folder deleted": func(g *group) { g.steps(&wire.AccessStep{Verb: wire.AccessStep_DELETE_FOLDER, Folder: "shared"}) },
	} {
		g, _ := sharingStudio(t)
		end(g)
		require.False(t, g.opens(), name)
	}
}

func TestOnlyItsPersonSeesOrRemovesALink(t *testing.T) {
	g, add := sharingStudio(t)
	for device, want := range map[string]int{"ana-laptop": 1, "ben-laptop": 0} {
		links, err := Links(g, &wire.LinkRequest{Device: device}, g.now.UnixNano())
		require.NoError(t, err)
		require.Len(t, links.All, want)
	}
	require.Error(t, g.tryLinks(&wire.LinkRequest{Device: "ben-laptop", Remove: "secret"}))
	require.NoError(t, g.tryLinks(&wire.LinkRequest{Device: "ana-laptop", Remove: "secret"}))
	require.NoError(t, g.tryLinks(add), "a late copy")
	require.False(t, g.opens())
}

func TestLoginsAndInvitationsLapseAndLinksStay(t *testing.T) {
	g, _ := sharingStudio(t)
	key := make([]byte, 32)
	g.change(&wire.Change{AddDevices: []*wire.Device{{Name: "invited", User: "ana", TokenKey: key, BrowserByNs: g.now.Add(time.Hour).UnixNano()}}})
	good := func() (names []string) {
		for _, name := range []string{"ana-laptop", "invited", "web"} {
			if _, err := Login(g, &wire.CertificateRequest{Device: name, PublicKey: key, PresentedKey: key}, g.now.UnixNano()); err == nil {
				names = append(names, name)
			}
		}
		return names
	}
	require.Equal(t, []string{"invited", "web"}, good())
	g.now = g.now.Add(2 * time.Hour)
	require.Equal(t, []string{"web"}, good())
	g.now = g.now.Add(loginAbsence)
	require.Empty(t, good())
	absent, err := AbsentNodes(g, g.now)
	require.NoError(t, err)
	require.Equal(t, []string{"invited", "web"}, absent)
	g.apply(&wire.ControlCommand{Lapse: &wire.Lapse{Nodes: absent}})
	require.Nil(t, loadDevice(g, "web"))
	require.True(t, g.opens())
}

func TestATrialFrontDoesNotTakeOverTheLinks(t *testing.T) {
	g := studio(t)
	for _, step := range []struct {
		url            string
		guessed, taken bool
	}{
		{"http://127.0.0.1:1", true, true},
		{"http://127.0.0.1:2", true, true},
		{"https://vouch.localhost", true, true},
		{"http://127.0.0.1:3", true, false},
		{"https://[::1]:4", true, false},
		{"http://127.0.0.1:5", false, true},
		{"https://vouch.localhost", true, false},
	} {
		g.apply(&wire.ControlCommand{WebAddress: &wire.WebAddress{Url: step.url, Guessed: step.guessed}})
		require.Equal(t, step.taken, loadWebAddress(g).Url == step.url, step)
	}
}
