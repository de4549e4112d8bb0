package identity

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"time"
)

// followsRotation is offered beside the protocol. Without it, a server of the seventh release shows its previous authority's certificate.
const followsRotation = "vouch-rotation"

// ServerTLS accepts only holders of certificates from this cluster's authorities, past
// or present. What each may do is its Standing.
func (c *Credentials) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.held.Load().current, nil },
		VerifyConnection: func(state tls.ConnectionState) error {
			_, err := c.verify(state.PeerCertificates)
			return err
		},
	}
}

// ClientTLS accepts only a server of this cluster that has the given role, and is admitted.
func (c *Credentials) ClientTLS(want Role) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: []string{followsRotation},
		// A server is known by its role, not its host name: VerifyConnection replaces the host check.
		InsecureSkipVerify:   true,
		VerifyConnection:     func(state tls.ConnectionState) error { return c.verifyServer(state.PeerCertificates, want) },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.held.Load().current, nil },
	}
}

func (c *Credentials) verifyServer(certs []*x509.Certificate, want Role) error {
	peer, err := c.verify(certs)
	switch {
	case err != nil:
		return fmt.Errorf("the server is not part of this cluster: %w", err)
	case peer.Role != want:
		return fmt.Errorf("expected a %s server, but reached %s", want, peer)
	}
	return c.Standing(peer).Err(peer)
}

func (c *Credentials) verify(certs []*x509.Certificate) (Peer, error) {
	peer, err := presented(certs[0])
	if err != nil {
		return Peer{}, err
	}
	var options x509.VerifyOptions
	if role := c.Peer().Role; role == Device || role == Enrolling {
		// A device must sync with its clock wrong, so it goes by its last renewal.
		options.CurrentTime = c.Issued()
	} else if peer.Expired {
		options.CurrentTime = certs[0].NotAfter
	}
	var ahead bool
	if peer.Authority, ahead, err = c.held.Load().authorities.verify(certs, options); err != nil {
		return Peer{}, err
	}
	if ahead && peer.Role.IsServer() && peer.Authority == c.NewestAuthority() {
		c.behind.Store(true)
		signal(c.due)
	}
	return peer, nil
}

func presented(cert *x509.Certificate) (Peer, error) {
	peer, err := PeerOf(cert)
	peer.Authority, peer.Expired = 1, peer.Role == Admin && time.Now().After(cert.NotAfter)
	if peer.Role == Device {
		peer.IssuedNs = cert.NotAfter.Add(-lifetime).UnixNano()
	}
	return peer, err
}

// Identify returns who is at the other end of a finished handshake.
func (c *Credentials) Identify(state tls.ConnectionState) (Peer, error) {
	if c.NewestAuthority() == 1 { // The handshake has checked it against the only one.
		return presented(state.PeerCertificates[0])
	}
	return c.verify(state.PeerCertificates)
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
