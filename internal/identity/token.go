package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/asn1"
	"encoding/base64"
	"errors"
	"slices"
	"strings"
	"time"
)

const tokenPrefix = "vouch1-"

// Token lets one device enrol. It carries a short-lived certificate, so even
// enrolment is mutual TLS. The control group makes it one-time by its key.
type Token struct {
	Credentials *Credentials
	Gateways    []string
	Farm        bool // It enrols any number of devices, each under a name of its own.
}

type tokenBody struct {
	Seed, Certificate, Authorities []byte
	Gateways                       []string
	Farm                           bool `asn1:"optional"`
}

// NewToken makes a token for the named device.
func (a *Authority) NewToken(device string, gateways []string, expiry time.Time) (Token, error) {
	credentials, err := a.issue(Peer{Role: Enrolling, Name: device}, expiry)
	return Token{Credentials: credentials, Gateways: gateways}, err
}

// Encode returns the secret text that is handed to the device.
func (t Token) Encode() (string, error) {
	h := t.Credentials.held.Load()
	body, err := asn1.Marshal(tokenBody{h.key.Seed(), h.current.Leaf.Raw, slices.Concat(h.authorities.raw()...), t.Gateways, t.Farm})
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(body), err
}

// ParseToken reads what Encode wrote, even if mail has wrapped its lines.
func ParseToken(text string) (Token, error) {
	errMangled := errors.New("this is not a whole enrolment token: copy all of it, from " + tokenPrefix + " to the end")
	if strings.Count(text, tokenPrefix) > 1 {
		return Token{}, errors.New("this is more than one enrolment token: give one at a time")
	}
	encoded, ok := strings.CutPrefix(strings.Join(strings.Fields(text), ""), tokenPrefix)
	raw, err := base64.RawURLEncoding.DecodeString(encoded)
	if !ok || err != nil {
		return Token{}, errMangled
	}
	var body tokenBody
	if _, err := asn1.Unmarshal(raw, &body); err != nil || len(body.Seed) != ed25519.SeedSize {
		return Token{}, errMangled
	}
	certs, err := x509.ParseCertificates(slices.Concat(body.Certificate, body.Authorities))
	if err != nil || len(certs) < 2 {
		return Token{}, errMangled
	}
	credentials, err := newCredentials(certs[1:], ed25519.NewKeyFromSeed(body.Seed), certs[0])
	if err != nil {
		return Token{}, errMangled
	}
	return Token{Credentials: credentials, Gateways: body.Gateways, Farm: body.Farm}, nil
}

// Expiry returns when the token stops working.
func (t Token) Expiry() time.Time { return t.Credentials.Expiry() }

// Redeem joins a device's own key to the certificate that enrolment returned.
func (t Token) Redeem(key ed25519.PrivateKey, der []byte) (*Credentials, error) {
	return t.Credentials.Join(key, der)
}
