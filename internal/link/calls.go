package link

import (
	"context"
	"slices"
	"time"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// enrolTimeout is how long one gateway has to enrol a device before the next is tried.
const enrolTimeout = 5 * time.Second

// Missing asks which blocks have to be sent.
func (c *Client) Missing(ctx context.Context, request *wire.MissingRequest) (*wire.MissingReply, error) {
	if len(request.Later) == 0 {
		return callHome(ctx, c, wire.GatewayMissing, request)
	}
	return retry(ctx, c, request.Folder, func(n *connection) (*wire.MissingReply, error) {
		return transfer(ctx, n, cargo{up: request.SizeVT()}, wire.GatewayMissing, request)
	})
}

// Keep has collection spare uploaded blocks for another grace period.
func (c *Client) Keep(ctx context.Context, request *wire.KeepRequest) error {
	_, err := callHome(ctx, c, wire.GatewayKeep, request)
	return err
}

// SnapshotPage is one page of the files alive at one position. A child may come before its directory.
func (c *Client) SnapshotPage(ctx context.Context, request *wire.SnapshotRequest) (*wire.SnapshotReply, error) {
	reply, err := call(ctx, c, wire.GatewaySnapshot, request)
	if err != nil {
		return nil, err
	}
	return reply, checkRevisions(reply.Revisions)
}

// Heads returns, for each folder, a position that covers every commit acknowledged so far.
func (c *Client) Heads(ctx context.Context, folders []uint64) ([]*wire.Cursor, error) {
	reply, err := c.AskHeads(ctx, &wire.HeadsRequest{Folders: folders})
	return reply.GetHeads(), err
}

// AskHeads is Heads with the whole request and reply.
func (c *Client) AskHeads(ctx context.Context, request *wire.HeadsRequest) (*wire.HeadsReply, error) {
	reply, err := call(ctx, c, wire.GatewayHeads, request)
	if err == nil && len(reply.Heads) != len(request.Folders) {
		return nil, rpc.Errorf(rpc.Invalid, "the gateway answered %d folders with %d positions", len(request.Folders), len(reply.Heads))
	}
	return reply, err
}

// History returns every page of an answer, joined.
func (c *Client) History(ctx context.Context, request *wire.HistoryRequest) (*wire.HistoryReply, error) {
	request = request.CloneVT()
	all := &wire.HistoryReply{}
	for {
		reply, err := c.HistoryPage(ctx, request)
		if err != nil {
			return nil, err
		}
		all.Revisions, all.Paths = append(all.Revisions, reply.Revisions...), append(all.Paths, reply.Paths...)
		if !reply.More || len(reply.Revisions) == 0 {
			return all, nil
		}
		request.AfterSeq = reply.Revisions[len(reply.Revisions)-1].Seq
	}
}

// Rewind returns a page of the steps that would bring back an earlier state. It changes nothing.
func (c *Client) Rewind(ctx context.Context, request *wire.RewindRequest) (*wire.RewindReply, error) {
	return call(ctx, c, wire.GatewayRewind, request)
}

// Report tells the administrators of damage found on this device.
func (c *Client) Report(ctx context.Context, incidents []*wire.Incident) error {
	for batch := range slices.Chunk(incidents, wire.MaxCommitOps) {
		if _, err := call(ctx, c, wire.GatewayReport, &wire.IncidentReport{Incidents: batch}); err != nil {
			return err
		}
	}
	return nil
}

// Renew returns a fresh certificate for the device's key.
func (c *Client) Renew(ctx context.Context, publicKey []byte) ([]byte, error) {
	reply, err := call(ctx, c, wire.GatewayRenew, &wire.CertificateRequest{PublicKey: publicKey})
	return reply.GetCertificate(), err
}

// Enrol trades a token, which dialer presents, for a certificate for publicKey.
// It tries each gateway once. Repeating it with the same key is harmless.
func Enrol(ctx context.Context, dialer rpc.Dialer, gateways []string, publicKey []byte) ([]byte, error) {
	return EnrolAs(ctx, dialer, gateways, &wire.CertificateRequest{PublicKey: publicKey})
}

// EnrolAs is Enrol for a request that may be a farm node's.
func EnrolAs(ctx context.Context, dialer rpc.Dialer, gateways []string, request *wire.CertificateRequest) ([]byte, error) {
	err := errNoGateway
	gateways = shuffled(slices.Clone(gateways))
	for i := 0; i < len(gateways); i++ {
		attempt, cancel := context.WithTimeout(ctx, enrolTimeout)
		gateway := dialer.Client(gateways[i], identity.Gateway, nil)
		var reply *wire.CertificateReply
		reply, err = wire.GatewayEnrol.Do(attempt, gateway, request)
		gateway.Close()
		cancel()
		if !rpc.Retryable(err) {
			return reply.GetCertificate(), err
		}
		gateways = append(gateways, successors(err, gateways)...)
	}
	return nil, err
}
