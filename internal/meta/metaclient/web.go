package metaclient

import (
	"context"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Browse reads a file, and a page of what is in it.
func (c *Client) Browse(ctx context.Context, request *wire.BrowseRequest) (*wire.BrowseReply, error) {
	reply, err := call(ctx, c, wire.ShardOf(request.Folder), bulk, wire.MetaBrowse, request)
	if rpc.IsNotServed(err) {
		return nil, ErrNoPeople
	}
	return reply, err
}

// Links adds, removes or lists some.
func (c *Client) Links(ctx context.Context, request *wire.LinkRequest) (*wire.Links, error) {
	if request.Id == nil {
		request.Id = newID()
	}
	return callAboutPeople(ctx, c, wire.MetaLinks, request)
}

// ChangeWeb applies one change.
func (c *Client) ChangeWeb(ctx context.Context, change *wire.WebChange) error {
	change.Id = newID()
	_, err := callAboutPeople(ctx, c, wire.MetaChangeWeb, change)
	return err
}

// WebAddress returns the web front's.
func (c *Client) WebAddress(ctx context.Context) (*wire.WebAddress, error) {
	return callAboutPeople(ctx, c, wire.MetaWebAddress, &wire.Empty{})
}

// Sharing returns a folder's policy on links.
func (c *Client) Sharing(ctx context.Context, folder uint64) (*wire.Sharing, error) {
	return callAboutPeople(ctx, c, wire.MetaSharing, &wire.Folder{Id: folder})
}

// Login says how a browser stands, or returns NotFound.
func (c *Client) Login(ctx context.Context, request *wire.CertificateRequest) (*wire.Login, error) {
	return callAboutPeople(ctx, c, wire.MetaLogin, request)
}

// CertifyLogin returns a certificate for a browser's key, and spends its invitation.
func (c *Client) CertifyLogin(ctx context.Context, request *wire.CertificateRequest) ([]byte, error) {
	reply, err := callAboutPeople(ctx, c, wire.MetaCertifyLogin, request)
	return reply.GetCertificate(), err
}
