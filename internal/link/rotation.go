package link

import (
	"context"
	"errors"

	"vouch/internal/identity"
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
	ctx, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	return n.hello(ctx)
}

// confirmGateways takes only the authority's word for who has been removed, or one gateway could shut out the others for good.
// A gateway's own word serves until the first signed list, since devices may be upgraded before the servers.
func confirmGateways(credentials *identity.Credentials, welcome *wire.Welcome) {
	listed := welcome.Signed.Map()
	signed := listed != nil && credentials.Attested(listed.Trust.GetAuthorities(), wire.ListSubject, welcome.Signed.List, welcome.Signed.Signature)
	if !signed {
		listed = welcome.Listed
	}
	if signed || listed != nil && !credentials.Known().Signed {
		list := listed.ServerList()
		list.Only, list.Signed = identity.Gateway, signed
		credentials.ConfirmServers(list, welcome.Gateways)
	}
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
