// Package session signs browsers in and out. Each login is a device of its person's, whose key follows from the
// secret in its cookie. So a front keeps nothing, and gateways hold a browser to all that they hold a device to.
package session

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"strings"
	"time"

	"vouch/internal/access"
	"vouch/internal/cluster"
	"vouch/internal/identity"
	"vouch/internal/wire"
)

// InvitationPath comes before an invitation in its address.
const InvitationPath = "/enter/"

// Secret is an invitation or a login. It begins with its device's name.
type Secret string

func draw(letters int) Secret { return Secret(strings.ToLower(rand.Text()[:letters])) }

func (s Secret) stem() Secret   { return s[:min(len(s), access.LoginLetters)] }
func (s Secret) redraw() Secret { return s.stem() + draw(26) }
func (s Secret) device() string {
	return access.LoginPrefix + strings.ToValidUTF8(string(s.stem()), "")
}

func (s Secret) key() ed25519.PrivateKey {
	seed := sha256.Sum256([]byte("vouch login 1 " + s))
	return ed25519.NewKeyFromSeed(seed[:])
}

func (s Secret) request(presented Secret) *wire.CertificateRequest {
	return &wire.CertificateRequest{Device: s.device(), PublicKey: identity.PublicKey(s.key()), PresentedKey: identity.PublicKey(presented.key())}
}

// Invite returns a secret that signs one browser in as a user.
func Invite(ctx context.Context, admin *cluster.Admin, user string, valid time.Duration) (Secret, error) {
	secret := draw(access.LoginLetters).redraw()
	login := &wire.Device{Name: secret.device(), User: user, TokenKey: identity.PublicKey(secret.key()), Browser: &wire.Device_Browser{ValidNs: int64(valid)}}
	return secret, admin.Meta.ChangeWeb(ctx, &wire.WebChange{Invite: login})
}

// Invited returns whom an invitation is for, or NotFound.
func Invited(ctx context.Context, admin *cluster.Admin, invitation Secret) (user string, _ error) {
	login, err := admin.Meta.Login(ctx, invitation.redraw().request(invitation))
	return login.GetDevice().GetUser(), err
}

// SignIn trades an invitation for a login.
func SignIn(ctx context.Context, admin *cluster.Admin, invitation Secret) (Secret, error) {
	secret := invitation.redraw()
	_, err := admin.Meta.CertifyLogin(ctx, secret.request(invitation))
	return secret, err
}

// Check says how a login stands now, or returns NotFound.
func Check(ctx context.Context, admin *cluster.Admin, secret Secret) (*wire.Login, error) {
	return admin.Meta.Login(ctx, &wire.CertificateRequest{Device: secret.device(), PublicKey: identity.PublicKey(secret.key())})
}

// SignOut ends a login. Its links stay, unlike those of a device that an administrator revokes.
func SignOut(ctx context.Context, admin *cluster.Admin, device string) error {
	return admin.Meta.ChangeWeb(ctx, &wire.WebChange{SignOut: device})
}
