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

// WebAddress returns the web front's, after taking the one given unless that is empty.
func (c *Client) WebAddress(ctx context.Context, address *wire.WebAddress) (*wire.WebAddress, error) {
	return callAboutPeople(ctx, c, wire.MetaWebAddress, address)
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
