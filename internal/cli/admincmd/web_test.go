package admincmd

import (
	"crypto/x509"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFrontGuessesOnlyAnAddressThatPeopleCanOpen(t *testing.T) {
	for want, certificate := range map[string]*x509.Certificate{
		"https://vouch.localhost": {DNSNames: []string{"*.localhost", "vouch.localhost"}},
		"https://[::1]":           {IPAddresses: []net.IP{net.IPv6loopback}},
		"":                        {DNSNames: []string{"*.localhost", "localhost"}},
	} {
		served := "https://" + certifiedHost(&net.TCPAddr{IP: net.IPv6unspecified, Port: 443}, certificate) + "/"
		require.Equal(t, want, announcement("", served).GetUrl())
		require.Equal(t, "https://localhost", announcement("https://localhost/", served).GetUrl())
	}
}
