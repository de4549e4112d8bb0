package link

import (
	"context"
	"errors"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

var errRenewed = errors.New("the certificate has just been renewed")

// renew replaces a certificate whose authority has been replaced.
func (n *connection) renew(ctx context.Context) error {
	credentials := n.client.cfg.Dialer.Credentials
	return credentials.RenewIfOutdated(ctx, func(ctx context.Context) ([]byte, error) {
		reply, err := wire.GatewayRenew.Do(ctx, n.Conn, &wire.CertificateRequest{PublicKey: credentials.Peer().Key})
		return reply.GetCertificate(), err
	})
}

// greet says hello. A device that missed a rotation renews first, and then has to dial again.
// If the cluster cannot renew just now, the old certificate may still do.
func (n *connection) greet(ctx context.Context) error {
	if n.client.cfg.Dialer.Credentials.Outdated() {
		brief, cancel := context.WithTimeout(ctx, greetTimeout/2)
		defer cancel()
		if err := n.renew(brief); err == nil {
			return errRenewed
		} else if IsDenied(err) {
			return err
		}
	}
	return n.hello(ctx)
}

func (n *connection) noteRotation(welcome *wire.Welcome) {
	if welcome.Listed != nil && (welcome.Listed.ServerList().Overlap || n.client.cfg.Dialer.Credentials.Outdated()) {
		go n.followRotation()
	}
}

// followRotation moves a connected device to the newest authority, and tells its gateway.
func (n *connection) followRotation() {
	n.rotating.Lock()
	defer n.rotating.Unlock()
	ctx, credentials := n.Context(), n.client.cfg.Dialer.Credentials
	for pause := (backoff{}); ctx.Err() == nil; {
		err := n.renew(ctx)
		if err == nil {
			_, err = wire.GatewayMoved.Do(ctx, n.Conn, &wire.RotationProgress{Authority: uint32(credentials.Authority())})
		}
		if !rpc.Retryable(err) {
			return
		}
		pause.wait(ctx, err)
	}
}
