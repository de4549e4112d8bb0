package metaclient

import (
	"context"
	"errors"
	"slices"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Renew returns a fresh certificate for the calling server or administrator, from whichever metadata
// server gives one first. Its connections are its own, since they may be good for nothing else.
func (c *Client) Renew(ctx context.Context) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	addresses := c.addresses()
	type answer struct {
		reply *wire.CertificateReply
		err   error
	}
	answers := make(chan answer, len(addresses))
	for _, address := range addresses {
		go func() {
			server := c.cfg.Dialer.Client(address, identity.Meta, nil)
			defer server.Close()
			reply, err := wire.MetaRenew.Do(ctx, server, &wire.Empty{})
			answers <- answer{reply, err}
		}()
	}
	failure := errors.New("no metadata server is known")
	for range addresses {
		if a := <-answers; a.err == nil {
			c.Learn(a.reply.Map)
			return a.reply.Certificate, nil
		} else if rpc.Retryable(failure) {
			failure = a.err
		}
	}
	return nil, failure
}

// ChangeTrust changes who administers the cluster or signs for it, and brings Map up to date.
func (c *Client) ChangeTrust(ctx context.Context, change *wire.TrustChange) error {
	if _, err := call(ctx, c, wire.ControlGroup, bulk, wire.MetaTrust, change); err != nil {
		return err
	}
	_, err := c.FetchMap(ctx)
	return err
}

// Sign returns a certificate for each subject, whose key the control group must list.
func (c *Client) Sign(ctx context.Context, request *wire.SignRequest) (certificates [][]byte, _ error) {
	for part := range slices.Chunk(request.Subjects, wire.MaxSubjects) {
		reply, err := call(ctx, c, wire.ControlGroup, bulk, wire.MetaSign, &wire.SignRequest{Subjects: part, TokenLifeNs: request.TokenLifeNs})
		if err != nil {
			return nil, err
		} else if len(reply.Certificates) != len(part) {
			return nil, errors.New("the cluster sent the wrong number of certificates")
		}
		certificates = append(certificates, reply.Certificates...)
	}
	return certificates, nil
}
