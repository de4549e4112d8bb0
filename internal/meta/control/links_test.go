package control

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/access"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/weblink"
	"vouch/internal/wire"
)

const browser = "web-aaaaaaaaaa"

func (g *group) web(change *wire.WebChange) error {
	if g.ids++; change.Id == nil {
		change.Id = fmt.Appendf(nil, "%016d", g.ids)
	}
	before := g.dump()
	refusal := g.apply(&wire.ControlCommand{Web: change}).Refusal
	if refusal != nil {
		require.Equal(g.t, before, g.dump())
	}
	return refusal
}

func (g *group) sharedID() uint64 { return kv.LastNumber(kv.Get(g, named(folderTag, "shared"))) }

func (g *group) share(device, secret string, valid time.Duration) error {
	return g.web(&wire.WebChange{Links: &wire.LinkRequest{Device: device, Add: &wire.Link{Secret: secret, Folder: g.sharedID(), ValidNs: int64(valid)}}})
}

func (g *group) setSharing(policy *wire.Sharing) {
	policy.Folder = g.sharedID()
	require.NoError(g.t, g.web(&wire.WebChange{Sharing: policy}))
}

func (g *group) opens(secret string) bool {
	_, err := Links(g, &wire.LinkRequest{Open: secret}, g.now.UnixNano())
	return err == nil
}

func invitation(name string) *wire.WebChange {
	return &wire.WebChange{Invite: &wire.Device{Name: name, User: "ana", TokenKey: make([]byte, 32), Browser: &wire.Device_Browser{ValidNs: int64(time.Hour)}}}
}

func keysOf(name string) *wire.CertificateRequest {
	return &wire.CertificateRequest{Device: name, PublicKey: make([]byte, 32), PresentedKey: make([]byte, 32)}
}

func (g *group) admits(name string) bool {
	_, err := Login(g, keysOf(name), g.now.UnixNano())
	return err == nil
}

// sharingStudio has ana's browser, which has made the link "secret" for 60 days.
func sharingStudio(t *testing.T) *group {
	g := studio(t)
	totals := loadState(g).Totals
	require.NoError(t, g.web(invitation(browser)))
	require.NoError(t, g.apply(&wire.ControlCommand{Certify: keysOf(browser)}).Refusal)
	require.Equal(t, totals, loadState(g).Totals)
	require.ErrorContains(t, g.share(browser, "secret", time.Hour), "no web front")
	require.NoError(t, g.web(&wire.WebChange{Address: &wire.WebAddress{Url: "http://localhost"}}))
	require.NoError(t, g.share(browser, "secret", 2*loginAbsence))
	require.True(t, g.opens("secret"))
	return g
}

func TestALinkEndsForGoodWithItsAuthorsAccess(t *testing.T) {
	crew := wire.GroupNamed("crew")
	signOut := func(g *group) {
		require.NoError(t, g.web(&wire.WebChange{SignOut: browser}))
		require.Equal(t, []bool{false, true}, []bool{g.admits(browser), g.opens("secret")})
	}
	regrant := func(permission wire.Permission) func(*group) {
		return func(g *group) {
			g.grant("group:crew", permission)
			g.grant("group:crew", wire.Permission_WRITE)
		}
	}
	briefly := func(policy *wire.Sharing) func(*group) {
		return func(g *group) {
			g.setSharing(policy)
			g.setSharing(weblink.UsualSharing(0))
			g.now = g.now.Add(time.Minute)
		}
	}
	for name, end := range map[string]func(*group){
		"revoked":            func(g *group) { g.change(&wire.Change{RevokeDevices: []string{browser}}) },
		"expired":            func(g *group) { g.now = g.now.Add(2 * loginAbsence) },
		"restored":           func(g *group) { g.backUp()() },
		"removed":            regrant(wire.Permission_NONE),
		"made a reader":      regrant(wire.Permission_READ),
		"links turned off":   briefly(&wire.Sharing{}),
		"passwords required": briefly(&wire.Sharing{Least: wire.Permission_READ, NeedsPassword: true}),
		"shortened":          briefly(&wire.Sharing{Least: wire.Permission_READ, LongestNs: int64(time.Second)}),
		"left the group": func(g *group) {
			signOut(g)
			g.steps(access.Grouping(wire.AccessStep_LEAVE, crew, "ana")...)
			g.steps(access.Grouping(wire.AccessStep_JOIN, crew, "ana")...)
		},
		"disabled and enabled": func(g *group) {
			signOut(g)
			g.steps(append(access.Each(wire.AccessStep_DISABLE, wire.Party_USER, "ana"), access.Each(wire.AccessStep_ENABLE, wire.Party_USER, "ana")...)...)
		},
		"folder deleted": func(g *group) { g.steps(&wire.AccessStep{Verb: wire.AccessStep_DELETE_FOLDER, Folder: "shared"}) },
	} {
		g := sharingStudio(t)
		end(g)
		require.False(t, g.opens("secret"), name)
	}
}

func TestALinkWorksJustWhileItsAuthorHasBeenAbleToMakeIt(t *testing.T) {
	for seed := range uint64(30) {
		g, random := sharingStudio(t), rand.New(rand.NewPCG(seed, 0))
		links := map[string]bool{"secret": true}
		for step := range 40 {
			switch permission := wire.Permission(random.IntN(3)); random.IntN(4) {
			case 0:
				g.grant("group:crew", permission)
			case 1:
				g.grant("user:ana", permission)
			case 2:
				g.steps(access.Grouping([]wire.AccessStep_Verb{wire.AccessStep_JOIN, wire.AccessStep_LEAVE}[random.IntN(2)], wire.GroupNamed("crew"), "ana")...)
			default:
				g.setSharing(&wire.Sharing{Least: permission})
			}
			able := g.share("ana-laptop", fmt.Sprint(step), weblink.Usual) == nil
			links[fmt.Sprint(step)] = true
			for secret, worked := range links {
				links[secret] = worked && able
				require.Equal(t, links[secret], g.opens(secret), "seed %d, step %d, link %s", seed, step, secret)
			}
		}
	}
}

func TestByDefaultNoReaderMakesALinkAndNoneLastsForGood(t *testing.T) {
	g := sharingStudio(t)
	require.ErrorContains(t, g.share(browser, "new", weblink.ForGood), "at most 365d")
	g.grant("group:crew", wire.Permission_READ)
	require.ErrorContains(t, g.share(browser, "new", weblink.Usual), "only those who may change")
	g.setSharing(&wire.Sharing{Least: wire.Permission_READ})
	require.NoError(t, g.share(browser, "new", weblink.ForGood))
}

func TestALostPolicyIsRepeatedButBeatsNoLaterOne(t *testing.T) {
	g := sharingStudio(t)
	restore := g.backUp()
	g.setSharing(&wire.Sharing{})
	lost := kv.Load[wire.Decision](g, loggedKey(lastLogged(g))).Sharing
	restore()
	g.setSharing(lost)
	require.ErrorContains(t, g.share("ana-laptop", "new", weblink.Usual), "turned links off")
	g.setSharing(weblink.UsualSharing(0))
	g.setSharing(lost)
	require.NoError(t, g.share("ana-laptop", "new", weblink.Usual))
}

func TestOnlyItsPersonSeesOrRemovesALink(t *testing.T) {
	g := sharingStudio(t)
	for device, want := range map[string][]string{"ana-laptop": {"secret"}, "ben-laptop": nil, "": {""}} {
		links, err := Links(g, &wire.LinkRequest{Device: device}, g.now.UnixNano())
		require.NoError(t, err)
		var secrets []string
		for _, link := range links.All {
			secrets = append(secrets, link.Secret)
		}
		require.Equal(t, want, secrets)
	}
	add := &wire.WebChange{Links: &wire.LinkRequest{Device: browser, Add: &wire.Link{Secret: "new", Folder: g.sharedID(), ValidNs: 1e9}}}
	require.NoError(t, g.web(add))
	require.Error(t, g.web(&wire.WebChange{Links: &wire.LinkRequest{Device: "ben-laptop", Remove: weblink.NameOf("new")}}))
	require.NoError(t, g.web(&wire.WebChange{Links: &wire.LinkRequest{Device: "ana-laptop", Remove: weblink.NameOf("new")}}))
	require.NoError(t, g.web(add), "a late copy")
	require.False(t, g.opens("new"))
}

func TestLoginsAndInvitationsLapseAndLinksStay(t *testing.T) {
	const invited = "web-bbbbbbbbbb"
	g := sharingStudio(t)
	require.NoError(t, g.web(invitation(invited)))
	admitted := func() []bool { return []bool{g.admits("ana-laptop"), g.admits(invited), g.admits(browser)} }
	require.Equal(t, []bool{false, true, true}, admitted())
	g.now = g.now.Add(2 * time.Hour)
	require.Equal(t, []bool{false, false, true}, admitted())
	g.now = g.now.Add(loginAbsence)
	require.NotContains(t, admitted(), true)
	absent, err := AbsentNodes(g, g.now)
	require.NoError(t, err)
	totals := loadState(g).Totals
	g.apply(&wire.ControlCommand{Lapse: &wire.Lapse{Nodes: absent}})
	require.Equal(t, []string{"ana-laptop"}, devicesOf(g, personOf(g, "ana-laptop")))
	require.Equal(t, totals, loadState(g).Totals)
	require.True(t, g.opens("secret"))
}

func TestLoginsComeAndGoWithoutRestrictions(t *testing.T) {
	g := sharingStudio(t)
	logged := lastLogged(g)
	for i := range maxLogins {
		require.True(t, g.admits(browser))
		g.now = g.now.Add(time.Second)
		require.NoError(t, g.web(invitation(fmt.Sprintf("web-bbbbbbbbb%c", 'a'+i))))
	}
	require.Equal(t, []bool{false, true}, []bool{g.admits(browser), g.opens("secret")})
	require.Equal(t, logged, lastLogged(g))
}

func TestNoLoginOutlastsARestoreOrTheAdministratorWhoInvitedIt(t *testing.T) {
	g := sharingStudio(t)
	g.backUp()()
	require.False(t, g.admits(browser))

	g = sharingStudio(t)
	require.NoError(t, g.trust("root", &wire.TrustChange{AddAdmin: subject("admin", "other")}))
	require.NoError(t, g.trust("other", removing("root")))
	require.Equal(t, []bool{false, true}, []bool{g.admits(browser), g.opens("secret")})
}

func TestEarlierLinksAndLoginsWaitWhileARollbackIsAnAlarm(t *testing.T) {
	g := sharingStudio(t)
	g.now = g.now.Add(time.Minute)
	g.apply(&wire.ControlCommand{Rollback: &wire.Rollback{Device: "ben-laptop", LostNs: g.now.UnixNano()}})
	require.NoError(t, g.share("ana-laptop", "later", weblink.Usual))
	require.Equal(t, []bool{false, false, true}, []bool{g.admits(browser), g.opens("secret"), g.opens("later")})
	g.change(&wire.Change{ClearDevices: []string{"ben-laptop"}})
	require.True(t, g.opens("secret"))
}

func TestAnEarlierFormatKnowsNothingOfTheWeb(t *testing.T) {
	g, change := studio(t), invitation(browser)
	before := g.dump()
	change.Id = make([]byte, wire.IDSize)
	_, err := Apply(g, &wire.ControlCommand{Format: formats.Web - 1, Web: change})
	require.NoError(t, err)
	require.Equal(t, before, g.dump())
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
		require.NoError(t, g.web(&wire.WebChange{Address: &wire.WebAddress{Url: step.url, Guessed: step.guessed}}))
		require.Equal(t, step.taken, loadWebAddress(g).Url == step.url, step)
	}
}
