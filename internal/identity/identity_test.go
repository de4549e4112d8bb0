package identity

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newAuthority(t *testing.T) *Authority {
	authority, err := NewAuthority(time.Now())
	require.NoError(t, err)
	return authority
}

func TestATokenSurvivesLineWrappingButNotTruncation(t *testing.T) {
	authority := newAuthority(t)
	token, err := authority.NewToken("laptop", []string{"gw:7400"}, time.Now().Add(time.Hour))
	require.NoError(t, err)
	text, err := token.Encode()
	require.NoError(t, err)

	parsed, err := ParseToken(" " + text[:70] + "\r\n" + text[70:] + "\n")
	require.NoError(t, err)
	require.Equal(t, token.Credentials.Peer(), parsed.Credentials.Peer())
	require.Equal(t, []string{"gw:7400"}, parsed.Gateways)

	_, err = ParseToken(text[:len(text)-8])
	require.ErrorContains(t, err, "not a whole enrolment token")
	_, err = ParseToken(text + "\n" + text)
	require.ErrorContains(t, err, "more than one")
}

func TestRenewalKeepsTheHolderAndIsStoredPrivately(t *testing.T) {
	authority, now, dir := newAuthority(t), time.Now(), t.TempDir()
	credentials, err := authority.Issue(Device, "laptop", now.Add(-40*day))
	require.NoError(t, err)
	require.True(t, credentials.DueForRenewal(now))

	promoted := credentials.Peer()
	promoted.Role = Admin
	der, err := authority.Sign(promoted, now)
	require.NoError(t, err)
	require.Error(t, credentials.Renew(der))
	der, err = newAuthority(t).Sign(credentials.Peer(), now)
	require.NoError(t, err)
	require.Error(t, credentials.Renew(der))

	der, err = authority.Sign(credentials.Peer(), now)
	require.NoError(t, err)
	require.NoError(t, credentials.Renew(der))
	require.NoError(t, credentials.Save(dir))
	loaded, err := LoadCredentials(dir)
	require.NoError(t, err)
	require.False(t, loaded.DueForRenewal(now))
	info, err := os.Stat(filepath.Join(dir, CredentialsFile))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
}

func TestADeviceJudgesServersByItsLastRenewalNotItsClock(t *testing.T) {
	authority, longAgo := newAuthority(t), time.Now().Add(-2*lifetime)
	server, err := authority.Issue(Gateway, "gateway", longAgo)
	require.NoError(t, err)
	contemporary, err := authority.Issue(Device, "a", longAgo)
	require.NoError(t, err)
	renewed, err := authority.Issue(Device, "b", time.Now())
	require.NoError(t, err)

	require.NoError(t, contemporary.verifyServer(shown(t, server), Gateway))
	require.ErrorContains(t, renewed.verifyServer(shown(t, server), Gateway), "expired")
}

// shown returns what the holder presents in a handshake.
func shown(t *testing.T, c *Credentials) []*x509.Certificate {
	certs, err := x509.ParseCertificates(slices.Concat(c.held.Load().current.Certificate...))
	require.NoError(t, err)
	return certs
}
