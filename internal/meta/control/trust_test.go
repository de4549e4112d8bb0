package control

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

func subject(role, name string) *wire.Subject {
	key := sha256.Sum256([]byte(role + name))
	return &wire.Subject{Role: role, Name: name, PublicKey: key[:]}
}

func (g *group) as(name string, command *wire.ControlCommand) error {
	command.Format, command.TimeNs, command.Actor, command.Caller = formats.Control, g.now.UnixNano(), name, subject("admin", name)
	result, err := Apply(g, command)
	require.NoError(g.t, err)
	return result.Refusal
}

// trust also requires that a refusal changes nothing, and nor does a repetition.
func (g *group) trust(name string, change *wire.TrustChange) error {
	before := g.dump()
	refusal := g.as(name, &wire.ControlCommand{Trust: change})
	if refusal == nil {
		before = g.dump()
		require.NoError(g.t, g.as(name, &wire.ControlCommand{Trust: change}))
	}
	require.Equal(g.t, before, g.dump())
	return refusal
}

func (g *group) serving() (names []string) {
	for _, admin := range loadMap(g).Trust.Serving() {
		names = append(names, admin.Name)
	}
	return names
}

func (g *group) invite(by, name string) {
	invited := &wire.Device{Name: name, TokenKey: subject("enrolling", name).PublicKey}
	require.NoError(g.t, g.as(by, &wire.ControlCommand{Change: &wire.Change{Id: []byte(name), AddDevices: []*wire.Device{invited}}}))
}

func removing(names ...string) *wire.TrustChange {
	return &wire.TrustChange{RemoveAdmins: &wire.AdminRemoval{Names: names}}
}

func TestAdministratorsCannotRemoveEachOtherOrLeaveAnythingUnseen(t *testing.T) {
	g := newGroup(t)
	for _, pair := range [][2]string{{"root", "ana"}, {"root", "ben"}, {"ben", "cy"}, {"cy", "di"}} {
		require.NoError(t, g.trust(pair[0], &wire.TrustChange{AddAdmin: subject("admin", pair[1])}))
	}
	g.invite("cy", "of-cy")
	g.invite("ana", "of-ana")
	require.ErrorContains(t, g.trust("ana", removing("ben", "ana")), "another administrator must")
	require.ErrorContains(t, g.trust("ana", removing("ben")), "the administrators cy")
	require.ErrorContains(t, g.trust("ana", removing("ben", "cy")), "the administrators di")
	require.NoError(t, g.trust("ana", removing("ben", "cy", "di")))
	require.ErrorContains(t, g.trust("ben", removing("ana")), "ben has been removed")
	require.ErrorContains(t, g.as("ben", &wire.ControlCommand{Note: &wire.AuditNote{Action: "late"}}), "ben has been removed")
	require.ErrorContains(t, g.trust("ana", &wire.TrustChange{AddAdmin: subject("admin", "ben")}), "needs a new key")
	require.Equal(t, []string{"root", "ana"}, g.serving())

	for who, certifiable := range map[*wire.Subject]bool{
		subject("admin", "ana"): true, subject("enrolling", "of-ana"): true,
		subject("admin", "ben"): false, subject("enrolling", "of-cy"): false, subject("admin", "stranger"): false,
		subject("meta", "meta1"): false, {Role: "meta", Name: "meta1"}: false, subject("device", "of-ana"): false,
	} {
		_, err := Certifiable(g, []*wire.Subject{who})
		require.Equal(t, certifiable, err == nil, "%v", who)
	}
}

func TestTheFirstRotationKeepsOnlyThoseWhoAreNamed(t *testing.T) {
	g := newGroup(t)
	for _, name := range []string{"ana", "stranger"} {
		require.NoError(t, g.trust(name, &wire.TrustChange{CheckIn: 1}))
		g.invite(name, "of-"+name)
	}
	rotate := func(from uint32) *wire.TrustChange {
		return &wire.TrustChange{Rotate: &wire.Rotation{From: from, Authorities: make([][]byte, from+1), KeepKeys: [][]byte{subject("admin", "ana").PublicKey}}}
	}
	require.ErrorContains(t, g.trust("root", rotate(1)), "meta1 is not listed")
	require.NoError(t, g.trust("root", &wire.TrustChange{ServerKeys: []*wire.Subject{subject("meta", "meta1"), subject("meta", "meta2"), subject("meta", "meta3")}}))
	require.ErrorContains(t, g.trust("root", &wire.TrustChange{ServerKeys: []*wire.Subject{{Role: "meta", Name: "meta1", PublicKey: make([]byte, 32)}}}), "another key")
	require.NoError(t, g.change(&wire.Change{PutServers: []*wire.Server{metaServer(1, "moved")}}).Refusal, "which keeps its key")
	require.ErrorContains(t, g.trust("root", &wire.TrustChange{Retire: 1}), "in use")

	require.NoError(t, g.trust("root", rotate(1)))
	require.Equal(t, []string{"ana", "root"}, g.serving())
	require.True(t, loadDevice(g, "of-ana").Invited())
	require.False(t, loadDevice(g, "of-stranger").Invited())
	require.ErrorContains(t, g.trust("latecomer", &wire.TrustChange{CheckIn: 1}), "removed")
	require.ErrorContains(t, g.change(&wire.Change{PutServers: []*wire.Server{metaServer(4, "d")}}).Refusal, "needs a key")

	require.ErrorContains(t, g.trust("root", rotate(2)), "retired first")
	require.NoError(t, g.trust("root", &wire.TrustChange{Retire: 1}))
	require.NoError(t, g.trust("root", rotate(2)))
	require.NoError(t, g.trust("root", &wire.TrustChange{Retire: 1}))
	require.True(t, loadMap(g).Trust.Overlap, "a late retirement does not end the next overlap")
}

func TestALateKeyChangeNeverDropsTheKeyInUse(t *testing.T) {
	g := newGroup(t)
	key := func(name string) []byte { return subject("key", name).PublicKey }
	change := func(current, next []byte) error {
		return g.trust("root", &wire.TrustChange{KeyChange: &wire.KeyChange{Server: "meta1", Current: current, Next: next}})
	}
	listed := func() [][]byte {
		return [][]byte{loadMap(g).Server("meta1").PublicKey, loadMap(g).Server("meta1").NextKey}
	}
	require.NoError(t, change(key("a"), key("b")))
	require.NoError(t, change(key("b"), key("c")), "the first was cut short once the server had changed over")
	require.Error(t, change(key("a"), key("b")))
	require.NoError(t, change(key("b"), nil))
	require.NoError(t, g.change(&wire.Change{PutServers: []*wire.Server{metaServer(1, "moved")}}).Refusal)
	require.Equal(t, [][]byte{key("b"), key("c")}, listed())
	require.NoError(t, change(key("c"), nil))
	require.Error(t, change(key("b"), key("c")))
	require.Equal(t, [][]byte{key("c"), nil}, listed())
}

func TestADeviceThatHasMovedStaysMoved(t *testing.T) {
	g := newGroup(t)
	require.NoError(t, g.change(&wire.Change{AddDevices: []*wire.Device{device("dev1")}}).Refusal)
	for _, seen := range []*wire.Sighting{{TimeNs: 2, Authority: 1}, {TimeNs: 1, Authority: 2}, {TimeNs: 3, Authority: 1}} {
		seen.Device = "dev1"
		g.apply(&wire.ControlCommand{Sightings: &wire.Sightings{Sightings: []*wire.Sighting{seen}}})
	}
	list, err := Devices(g, &wire.ListRequest{}, g.now)
	require.NoError(t, err)
	require.True(t, list.Records[0].Sighting.EqualVT(&wire.Sighting{TimeNs: 3, Authority: 2}))
}
