package identity

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// CredentialsFile holds a node's key, its certificate, its cluster's authorities and,
// after a rotation, the certificate that it had before.
const CredentialsFile = "identity.pem"

// Credentials prove one holder's identity and check everyone else's.
// They are safe for concurrent use, Renew included.
type Credentials struct {
	held    atomic.Pointer[held] // Changed under servers.mu.
	servers knownServers
	behind  atomic.Bool   // A peer has shown a later authority, since the last renewal.
	due     chan struct{} // Wakes KeepRenewed.

	saving sync.Mutex
	saved  *held
}

// held is a holder's key and certificates at one moment.
type held struct {
	peer        Peer
	key         ed25519.PrivateKey
	authorities chain
	current     *tls.Certificate
	signer      int // The number of current's authority.
}

func newCredentials(authorities chain, key ed25519.PrivateKey, cert *x509.Certificate) (*Credentials, error) {
	c := &Credentials{due: make(chan struct{}, 1)}
	c.servers.unsaved, c.servers.watches = make(chan struct{}, 1), map[*func()]Peer{}
	h, err := held{authorities: authorities, key: key}.with(cert)
	if err != nil {
		return nil, err
	}
	c.held.Store(h)
	c.saved = h
	return c, nil
}

// with returns h with another certificate in use.
func (h held) with(cert *x509.Certificate) (*held, error) {
	signer, err := h.authorities.signerOf(cert)
	if err != nil {
		return nil, err
	}
	if h.peer, err = PeerOf(cert); err != nil {
		return nil, err
	}
	if !h.peer.Key.Equal(h.key.Public()) {
		return nil, errors.New("the certificate is for another key")
	}
	h.signer, h.current = signer, &tls.Certificate{Certificate: append([][]byte{cert.Raw}, h.authorities[1:signer].raw()...), PrivateKey: h.key, Leaf: cert}
	return &h, nil
}

// parseSigned reads what Authority.Sign returned, for a holder that knows these authorities.
func parseSigned(known chain, signed []byte) (*x509.Certificate, chain, error) {
	certs, err := x509.ParseCertificates(signed)
	if err != nil || len(certs) == 0 {
		return nil, nil, errors.Join(errors.New("the cluster sent no certificate"), err)
	}
	authorities, err := known.extendTo(append(chain{known[0]}, certs[1:]...))
	return certs[0], authorities, err
}

// Join makes credentials of the same cluster, from another key and its certificate.
func (c *Credentials) Join(key ed25519.PrivateKey, signed []byte) (*Credentials, error) {
	cert, authorities, err := parseSigned(c.held.Load().authorities, signed)
	if err != nil {
		return nil, err
	}
	return newCredentials(authorities, key, cert)
}

// LoadCredentials reads what Save and KeepSaved wrote in dir.
func LoadCredentials(dir string) (*Credentials, error) {
	path := filepath.Join(dir, CredentialsFile)
	file, err := readPEM(path)
	if err != nil {
		return nil, err
	} else if len(file.own) == 0 {
		return nil, fmt.Errorf("%s is damaged: it lacks its holder's certificate", path)
	}
	c, err := newCredentials(file.authorities, file.key, file.own[0]) // Earlier releases kept the previous one behind it.
	if err == nil {
		c.loadServers(dir)
	}
	return c, err
}

// Save durably writes the credentials into dir, readable by their owner alone.
func (c *Credentials) Save(dir string) error { return c.held.Load().write(dir) }

func (h held) write(dir string) error {
	return writePEM(filepath.Join(dir, CredentialsFile), h.key, append([]*x509.Certificate{h.current.Leaf}, h.authorities...)...)
}

// Peer returns who these credentials say their holder is.
func (c *Credentials) Peer() Peer { return c.held.Load().peer }

// Cluster returns bytes that tell this cluster from every other: its first authority's public key.
func (c *Credentials) Cluster() []byte { return c.held.Load().authorities[0].RawSubjectPublicKeyInfo }

// Secret derives a key for one purpose from the holder's own.
func (c *Credentials) Secret(purpose string) [32]byte {
	key, _ := hkdf.Key(sha256.New, c.held.Load().key.Seed(), nil, purpose, 32) // It fails only for a far longer one.
	return [32]byte(key)
}

// Authority returns the number of the authority that signed the holder's certificate.
func (c *Credentials) Authority() int { return c.held.Load().signer }

// NewestAuthority returns the number of the last authority that the holder knows.
func (c *Credentials) NewestAuthority() int { return len(c.held.Load().authorities) }

// Issued returns when the certificate was signed, by the cluster's clock.
func (c *Credentials) Issued() time.Time { return c.Expiry().Add(-lifetime) }

// Expiry returns when servers stop accepting the certificate.
func (c *Credentials) Expiry() time.Time { return c.held.Load().current.Leaf.NotAfter }
