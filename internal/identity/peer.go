// Package identity issues and checks the certificates that every link uses.
// One authority at a time signs for a cluster. A certificate names a role and a holder.
package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"fmt"
	"regexp"
	"strconv"
)

// Role is what a certificate's holder may act as.
type Role string

// The roles. Enrolling is held by a token, and is good only for enrolment.
const (
	Meta      Role = "meta"
	Block     Role = "block"
	Gateway   Role = "gateway"
	Cache     Role = "cache"
	Device    Role = "device"
	Admin     Role = "admin"
	Enrolling Role = "enrolling"
)

// IsServer reports whether the role is one that the cluster map lists.
func (r Role) IsServer() bool { return r == Meta || r == Block || r == Gateway || r == Cache }

// Peer is who a certificate says its holder is.
type Peer struct {
	Role Role
	Name string
	Key  ed25519.PublicKey
	// Joined is a version of the cluster map from which on this server or administrator is listed, until
	// its removal. It is zero for a founder, and for one added before keys were listed.
	Joined uint64

	// A handshake sets these. Authority is the number of the newest known one that vouches for the peer.
	Authority int
	Expired   bool  // Only an administrator's certificate gets so far.
	IssuedNs  int64 // When a device's certificate was.
}

func (p Peer) String() string { return string(p.Role) + " " + p.Name }

// PeerOf reads a certificate that has already been verified.
func PeerOf(cert *x509.Certificate) (Peer, error) {
	key, ok := cert.PublicKey.(ed25519.PublicKey)
	if !ok || len(cert.Subject.OrganizationalUnit) != 1 {
		return Peer{}, errors.New("the certificate was not issued by Vouch")
	}
	joined, _ := strconv.ParseUint(cert.Subject.SerialNumber, 10, 64) // Absent means zero.
	return Peer{Role: Role(cert.Subject.OrganizationalUnit[0]), Name: cert.Subject.CommonName, Key: key, Joined: joined}, nil
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// CheckName reports why name cannot name a device, a server or an
// administrator. These names end up inside file names, so the rule is narrow.
func CheckName(name string) error {
	if len(name) > 63 || !namePattern.MatchString(name) {
		return fmt.Errorf("the name %q must be 1 to 63 letters, digits, dots, dashes or underscores, and start with a letter or digit", name)
	}
	return nil
}
