package device

import (
	"context"
	"errors"
	"time"

	"vouch/internal/device/local"
	"vouch/internal/link"
	"vouch/internal/weblink"
	"vouch/internal/wire"
)

// LinkRequest asks for a link to a path.
type LinkRequest struct {
	Path, Password string
	Valid          time.Duration
}

// The calls of `vouch link`.
const (
	CallAddLink    local.Call[LinkRequest, []weblink.Row] = "add link"
	CallLinks      local.Call[local.None, []weblink.Row]  = "links"
	CallRemoveLink local.Call[string, local.None]         = "remove link"
)

func (d *Device) serveLinks(mux local.Mux) {
	query(d, mux, CallAddLink, d.addLink)
	query(d, mux, CallLinks, func(ctx context.Context, _ local.None, _ *local.Stream) ([]weblink.Row, error) {
		links, err := d.syncer.WebLinks(ctx, &wire.LinkRequest{})
		return weblink.Rows(links), err
	})
	order(d, mux, CallRemoveLink, func(ctx context.Context, secret string, _ *local.Stream) error {
		_, err := d.syncer.WebLinks(ctx, &wire.LinkRequest{Remove: secret})
		return err
	})
}

// addLink sends the device's saves first, so that the link gives what its author sees.
func (d *Device) addLink(ctx context.Context, request LinkRequest, _ *local.Stream) ([]weblink.Row, error) {
	at, err := d.locate(request.Path)
	if err != nil {
		return nil, err
	}
	if _, err := d.syncer.Heads(ctx, &wire.HeadsRequest{Folders: []uint64{at.folder}}); err != nil { // Offline, the saves would never leave.
		return nil, err
	}
	if err := d.sendFirst(ctx, at); err != nil {
		return nil, err
	}
	links, err := d.syncer.WebLinks(ctx, &wire.LinkRequest{Add: weblink.New(at.folder, at.rest, request.Valid, request.Password)})
	if link.IsNotFound(err) {
		return nil, errors.New("the servers have no such file: it is missing here too, or is ignored, held or still open")
	}
	return weblink.Rows(links), err
}
