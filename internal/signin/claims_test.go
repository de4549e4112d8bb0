package signin

import (
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/stretchr/testify/require"
	"golang.org/x/oauth2"

	"vouch/internal/wire"
)

// Okta's tokens have the address, and only its UserInfo says whether that is verified.
func TestAnAddressMayBeVerifiedOutsideTheToken(t *testing.T) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	described := map[string]string{
		"verified":   `"email": "a@b", "email_verified": true`,
		"unverified": `"email": "a@b", "email_verified": false`,
		"address":    `"email": "a@b"`,
		"word":       `"email_verified": true`,
	}
	mux := http.NewServeMux()
	mux.Handle("/keys", &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: oidc.RS256}}})
	mux.HandleFunc("/info/{claims}", func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `{"sub": "s", %s}`, described[r.PathValue("claims")])
	})
	server := httptest.NewServer(mux)
	defer server.Close()
	for _, c := range []struct{ token, info, want string }{
		{"address", "verified", "a@b"},
		{"address", "unverified", ""},
		{"unverified", "word", ""},
		{"word", "address", ""},
	} {
		token := oidctest.SignIDToken(key, "k", oidc.RS256, `{"iss": "i", "aud": "vouch", "sub": "s", "exp": 9000000000, `+described[c.token]+"}")
		config := oidc.ProviderConfig{IssuerURL: "i", JWKSURL: server.URL + "/keys", UserInfoURL: server.URL + "/info/" + c.info}
		p := provider{&wire.Provider{ClientId: "vouch", UserClaim: "email"}, config.NewProvider(t.Context())}
		who, err := p.identify(t.Context(), new(oauth2.Token).WithExtra(map[string]any{"id_token": token}), "")
		require.Equal(t, c.want, who.name, "%v: %v", c, err)
		require.Equal(t, c.want == "", err != nil)
	}

	token := oidctest.SignIDToken(key, "k", oidc.RS256, `{"iss": "i", "aud": "vouch", "sub": "s", "exp": 9000000000, "preferred_username": "ana", "email": "a@b"}`)
	failing := oidc.ProviderConfig{IssuerURL: "i", JWKSURL: server.URL + "/keys", UserInfoURL: server.URL + "/gone"}
	who, err := provider{&wire.Provider{ClientId: "vouch"}, failing.NewProvider(t.Context())}.identify(t.Context(), new(oauth2.Token).WithExtra(map[string]any{"id_token": token}), "")
	require.NoError(t, err, "a token that has the name does not need UserInfo")
	require.Equal(t, []string{"ana", ""}, []string{who.name, who.address})
}
