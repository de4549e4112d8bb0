package control

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

func TestWhichKeysReturnAsADevice(t *testing.T) {
	first, second, unknown := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32), bytes.Repeat([]byte{3}, 32)
	for name, c := range map[string]struct {
		keys          [][]byte
		live, revoked bool
	}{
		"its own":                     {[][]byte{second}, true, true},
		"one that it could not store": {[][]byte{first, second}, true, true},
		"a predecessor's":             {[][]byte{first, unknown}, false, false},
		"one that a restore lost":     {[][]byte{unknown}, false, true},
		"none":                        {nil, false, false},
	} {
		for isRevoked, want := range map[bool]bool{false: c.live, true: c.revoked} {
			g := newGroup(t)
			g.change(&wire.Change{AddDevices: []*wire.Device{{Name: "laptop", PublicKey: first}}})
			g.change(&wire.Change{AddDevices: []*wire.Device{{Name: "laptop", PublicKey: second}}, Keep: wire.Change_ALL})
			if isRevoked {
				g.change(&wire.Change{RevokeDevices: []string{"laptop"}})
			}
			refusal := g.change(&wire.Change{AddDevices: []*wire.Device{invited("laptop")}, Keep: wire.Change_RETURNING, ProvenKeys: c.keys}).Refusal
			require.Equal(t, want, refusal == nil, "%s, revoked: %v", name, isRevoked)
		}
	}
}

func TestAccountsAreCarriedToAClientThatAnEarlierFormatSet(t *testing.T) {
	g := studio(t)
	enter := func(client, subject string, replaces bool) error {
		g.ids++
		return g.apply(&wire.ControlCommand{SignIn: &wire.SignInChange{Id: fmt.Appendf(nil, "%016d", g.ids), Entrance: &wire.Entrance{
			Proof: fmt.Sprint(g.ids), ExpiryNs: g.now.Add(time.Hour).UnixNano(), User: wire.UserNamed("ana"),
			Account: &wire.Account{Issuer: "i", ClientId: client, Subject: subject}, ReplacesCarried: replaces,
		}}}).Refusal
	}
	require.NoError(t, enter("first", "ana", false))
	state := loadState(g)
	state.Format = formats.PublicSubjects - 1
	kv.Save(g, kv.Table(stateTag), state)
	kv.Save(g, kv.Table(signInTag), &wire.SignIn{Provider: &wire.Provider{Issuer: "i", ClientId: "second"}})

	require.ErrorContains(t, enter("second", "a namesake", false), "another account's")
	require.NoError(t, enter("second", "her pairwise subject", true))
	require.ErrorContains(t, enter("second", "a third", true), "another account's")
}
