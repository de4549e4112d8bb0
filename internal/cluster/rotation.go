package cluster

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const progressTimeout = 3 * time.Second

// Rotation is how far the cluster is in moving to its newest authority.
type Rotation struct {
	Authority uint32 `json:"authority"`
	Overlap   bool   `json:"overlap"` // The one before it is not yet retired.
	Servers   Moved  `json:"servers"`
	Admins    Moved  `json:"administrators"`
	Devices   Moved  `json:"devices"`
	// UnusedTokens counts all of them. Those from before the rotation end with the overlap.
	UnusedTokens int        `json:"unused_tokens"`
	NotMoved     []NotMoved `json:"not_moved"`
}

// Moved counts those of one kind that have saved a certificate from the newest authority.
type Moved struct {
	Moved int `json:"moved"`
	Of    int `json:"of"`
}

func (m Moved) String() string { return fmt.Sprintf("%d of %d", m.Moved, m.Of) }

// NotMoved is one that has not, or is not known to have.
type NotMoved struct {
	Kind   string `json:"kind"` // server, administrator or device.
	Name   string `json:"name"`
	Detail string `json:"detail"`
}

func (r *Rotation) count(moved *Moved, authority uint32, who NotMoved) {
	if moved.Of++; max(1, authority) >= r.Authority {
		moved.Moved++
	} else {
		r.NotMoved = append(r.NotMoved, who)
	}
}

// serverProgress is what the server at one address said.
type serverProgress struct {
	*wire.RotationProgress
	peer identity.Peer
	err  error
}

// tooOld reports whether it answered, but not as a build that can follow a rotation.
func (p serverProgress) tooOld() bool { return rpc.CodeOf(p.err) == rpc.Invalid }

func (a *Admin) askServers(ctx context.Context, m *wire.ClusterMap) []serverProgress {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	answers := make([]serverProgress, len(m.Servers))
	var asking sync.WaitGroup
	for i, server := range m.Servers {
		asking.Go(func() {
			p := &answers[i]
			var conn *rpc.Conn
			if conn, p.err = a.Dialer.To(server.Name).Dial(ctx, server.Address, identity.Role(server.Role), nil); p.err != nil {
				return
			}
			defer conn.Close()
			if p.peer = conn.Peer(); !m.ServerList().Includes(p.peer) {
				p.err = fmt.Errorf("another server, which calls itself %s, is at %s", p.peer.Name, server.Address)
				return
			}
			p.RotationProgress, p.err = wire.ServerProgress.Do(ctx, conn, &wire.Empty{})
		})
	}
	asking.Wait()
	return answers
}

// Rotation asks every server, and reads what the control group has heard of the rest.
func (a *Admin) Rotation(ctx context.Context) (Rotation, error) {
	if _, err := a.Meta.FetchMap(ctx); err != nil {
		return Rotation{}, err
	}
	_ = a.CheckIn(ctx) // Otherwise the caller is shown as not having moved.
	m := a.Meta.Map()
	r := Rotation{Authority: m.Trust.Authority(), Overlap: m.Trust.GetOverlap(), NotMoved: []NotMoved{}}
	for i, p := range a.askServers(ctx, m) {
		detail := "running"
		if p.err != nil {
			detail = "unknown: " + p.err.Error()
		}
		r.count(&r.Servers, p.GetAuthority(), NotMoved{"server", m.Servers[i].Name, detail})
	}
	for _, admin := range m.Trust.Serving() {
		r.count(&r.Admins, admin.Authority, NotMoved{"administrator", admin.Name, "moves at any command, if its directory can be written"})
	}
	return r, a.EachDevice(ctx, func(device *wire.Device, seen *wire.Sighting) {
		if device.IsBrowser() { // It keeps no certificate.
			return
		}
		if device.Invited() {
			r.UnusedTokens++
		} else if len(device.PublicKey) != 0 && !device.Revoked {
			detail := "never seen"
			if seen != nil {
				detail = fmt.Sprintf("last seen %s, version %s", time.Unix(0, seen.TimeNs).Format(time.RFC3339), seen.Build)
			}
			r.count(&r.Devices, seen.GetAuthority(), NotMoved{"device", device.Name, detail})
		}
	})
}

// Rotate has the cluster replace the authority that m shows. keep are the keys of the other
// administrators who stay, if m's list of them is not closed.
//
// A copy of a metadata server's directory could fetch the new signing key, so each first changes its own.
// Those that are down cannot, and their names are returned.
func (a *Admin) Rotate(ctx context.Context, m *wire.ClusterMap, keep [][]byte) (unchanged []string, _ error) {
	// Only listed keys cross over. The one thing that shows a keyless server's is that it answers at its address.
	var keys []*wire.Subject
	var metas []string
	var obstacles []error
	for i, p := range a.askServers(ctx, m) {
		switch server := m.Servers[i]; {
		case p.tooOld():
			obstacles = append(obstacles, fmt.Errorf("the server %s has to be upgraded first", server.Name))
		case p.err != nil && len(server.PublicKey) == 0:
			obstacles = append(obstacles, fmt.Errorf("the server %s has to show its key first, so start it or remove it: %w", server.Name, p.err))
		case server.Role == string(identity.Meta) && p.err != nil:
			unchanged = append(unchanged, server.Name)
		case server.Role == string(identity.Meta):
			metas = append(metas, server.Name)
		case len(server.PublicKey) == 0:
			keys = append(keys, wire.SubjectOf(p.peer))
		}
	}
	if err := errors.Join(obstacles...); err != nil {
		return nil, err
	}
	if err := a.changeTrust(ctx, &wire.TrustChange{ServerKeys: keys}); err != nil {
		return nil, err
	}
	for _, name := range metas {
		if err := a.Rekey(ctx, name); err != nil {
			return nil, err
		}
	}
	return unchanged, a.changeTrust(ctx, &wire.TrustChange{Rotate: &wire.Rotation{From: m.Trust.Authority(), KeepKeys: keep}})
}

// Retire ends the overlap with the authority of that number.
func (a *Admin) Retire(ctx context.Context, number uint32) error {
	return a.changeTrust(ctx, &wire.TrustChange{Retire: number})
}
