package cluster

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	checkInPause   = 2 * time.Second
	checkInTimeout = 5 * time.Second
)

// sign returns certificates for keys that the cluster lists.
func (a *Admin) sign(ctx context.Context, request *wire.SignRequest) ([][]byte, error) {
	certificates, err := a.Meta.Sign(ctx, request)
	key := a.signingKey()
	if rpc.CodeOf(err) != rpc.Invalid || key == nil {
		return certificates, err
	}
	// The leader is from before the cluster did the signing.
	for _, subject := range request.Subjects {
		peer := subject.Peer()
		peer.Joined = a.Meta.Map().GetVersion()
		certificate, err := key.SignFor(peer, time.Now(), time.Duration(request.TokenLifeNs))
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, certificate)
	}
	return certificates, nil
}

// signingKey returns nil unless the directory is from when administrators were given the key, and that is still in use.
func (a *Admin) signingKey() *identity.Authority {
	if key, err := identity.LoadAuthority(a.Dir); err == nil && key.IsNewestFor(a.Dialer.Credentials) {
		return key
	}
	return nil
}

// certify gives home a new identity, once list has put its key on the map. If that is
// cut short, doing it again goes on with the same key.
func (a *Admin) certify(ctx context.Context, home string, role identity.Role, name string, list func(*wire.Subject) error) error {
	key, err := identity.PendingKey(home, nil)
	if err != nil {
		return err
	}
	pending, subject := filepath.Join(home, identity.PendingKeyFile), &wire.Subject{Role: string(role), Name: name, PublicKey: identity.PublicKey(key)}
	if err := list(subject); err != nil {
		if !rpc.Retryable(err) {
			os.Remove(pending)
		}
		return err
	}
	certificates, err := a.sign(ctx, &wire.SignRequest{Subjects: []*wire.Subject{subject}})
	if err != nil {
		return err
	}
	credentials, err := a.Dialer.Credentials.Join(key, certificates[0])
	if err == nil {
		err = credentials.Save(home)
	}
	if err != nil {
		return err
	}
	return os.Remove(pending)
}

// KeepCurrent renews the administrator's certificate as needed, until stop is called. Where
// the directory is read-only, each run renews again.
func (a *Admin) KeepCurrent(ctx context.Context) (stop func()) {
	if a.Dialer.Credentials.Peer().Role != identity.Admin { // A server keeps its own directory.
		return func() {}
	}
	running, cancel := context.WithCancel(ctx)
	var work sync.WaitGroup
	work.Go(func() { a.Dialer.Credentials.KeepRenewed(running, a.Meta.Renew) })
	work.Go(func() {
		for clock.Sleep(running, checkInPause) {
			// A long command must hear of a rotation before its next connection is refused.
			if _, err := a.Meta.FetchMap(running); err == nil {
				_ = a.CheckIn(running) // It is tried again, and no command depends on it.
			}
		}
	})
	return func() {
		cancel()
		work.Wait()
		if a.Meta.Map() != nil { // Otherwise the cluster has not answered, and would not now.
			_ = a.CheckIn(ctx)
		}
	}
}

// CheckIn saves the seeds, renews and saves the certificate if that is due, and has the cluster's list show where this administrator stands.
func (a *Admin) CheckIn(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, checkInTimeout)
	defer cancel()
	_ = a.refreshSeeds() // The directory may be read-only.
	credentials := a.Dialer.Credentials
	if err := credentials.RenewIfDue(ctx, a.Meta.Renew); err != nil {
		return err
	}
	_ = credentials.SaveIfChanged(a.Dir) // The list then shows that the directory has not moved.
	m, saved := a.Meta.Map(), uint32(credentials.SavedAuthority())
	if entry := a.entry(m); m == nil || entry != nil && max(1, entry.Authority) >= saved {
		return nil
	}
	return a.Meta.ChangeTrust(ctx, &wire.TrustChange{CheckIn: saved})
}

// entry returns nil if the map does not list this administrator.
func (a *Admin) entry(m *wire.ClusterMap) *wire.Administrator {
	for _, admin := range m.GetTrust().Serving() {
		if a.Is(admin) {
			return admin
		}
	}
	return nil
}
