package signin

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestWhichClaimNamesTheUser(t *testing.T) {
	for _, c := range []struct{ claims, chosen, want string }{
		{`{"preferred_username": "ana", "email": "a@b", "email_verified": true}`, "", "ana"},
		{`{"email": "a@b", "email_verified": true}`, "", "a@b"},
		{`{"email": "a@b", "email_verified": "true"}`, "email", "a@b"},
		{`{"email": "a@b", "email_verified": false}`, "", ""},
		{`{"email": "a@b"}`, "email", ""},
		{`{"email": "a@b", "tid": "t", "oid": "o"}`, "", ""},
		{`{"email": "a@b", "tid": "t", "oid": "o"}`, "email", "a@b"},
		{`{"email": "a@b", "email_verified": true}`, "upn", ""},
		{`{"preferred_username": ["ana"]}`, "", ""},
	} {
		var claims map[string]any
		require.NoError(t, json.Unmarshal([]byte(c.claims), &claims))
		p, err := personIn(claims, c.chosen)
		require.Equal(t, c.want, p.name, c)
		require.Equal(t, c.want == "", err != nil, c)
	}
}

func TestWhichNewAccountMayBeAUser(t *testing.T) {
	listed := &wire.Party{Name: "kim", ExternalId: "id", Profile: []byte(`{"emails": [{"value": "Kim@b"}]}`)}
	for _, c := range []struct {
		user             *wire.Party
		subject, address string
		want             bool
	}{
		{listed, "id", "", true},
		{listed, "other", "kim@b", true},
		{listed, "other", "", false},
		{listed, "other", "eve@b", false},
		{listed, "other", "\u212aim@b", false},
		{&wire.Party{Name: "kim", ExternalId: "id"}, "other", "kim", false},
		{&wire.Party{Name: "kim@b"}, "any", "kim@b", true},
		{&wire.Party{Name: "kim@b"}, "any", "", false},
	} {
		require.Equal(t, c.want, person{account: &wire.Account{Subject: c.subject}, address: c.address}.match(c.user) != contradicted, c)
	}
}

func TestEntrasOwnAccountsSignInByTheNamesThatItGaveThem(t *testing.T) {
	listed := &wire.Party{Name: "kim@b", ExternalId: "kim"}
	for text, want := range map[string]bool{
		`{"preferred_username": "Kim@b", "tid": "t", "oid": "o", "iss": "i"}`:                 true,
		`{"preferred_username": "kim@b", "tid": "t", "oid": "o", "iss": "i", "idp": "other"}`: false,
		`{"preferred_username": "kim@b", "tid": "t", "oid": "o", "email_verified": false}`:    false,
		`{"preferred_username": "eve@b", "tid": "t", "oid": "o", "email": "kim@b"}`:           false,
		`{"preferred_username": "kim@b"}`:                                                     false,
	} {
		var claims map[string]any
		require.NoError(t, json.Unmarshal([]byte(text), &claims))
		p, err := personIn(claims, "")
		require.NoError(t, err)
		p.account = &wire.Account{Subject: "pairwise"}
		require.Equal(t, want, p.match(listed) == proved, text)
	}
}

// Nothing is dialled here.
func TestSecretsCrossANetworkOnlyByHTTPS(t *testing.T) {
	for address, allowed := range map[string]bool{"https://id": true, "http://127.0.0.1:1": true, "http://[::1]": true, "http://id": false, "http://localhost@id": false, "id": false, "file:///x": false} {
		require.Equal(t, allowed, CheckURL(address) == nil, address)
	}
}
