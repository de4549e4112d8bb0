package device

import (
	"bytes"
	"context"
	"errors"
	"time"

	"vouch/internal/device/front/socket"
	"vouch/internal/link"
	"vouch/internal/weblink"
	"vouch/internal/wire"
)

// LinkRequest asks for a link to a path.
type LinkRequest struct {
	Path, Password, Revision string
	Valid                    time.Duration
}

// The calls of `vouch link`.
const (
	CallAddLink    socket.Call[LinkRequest, []weblink.Row] = "add link"
	CallLinks      socket.Call[socket.None, []weblink.Row] = "links"
	CallRemoveLink socket.Call[string, socket.None]        = "remove link"
)

func (d *Device) serveLinks(mux socket.Mux) {
	query(d, mux, CallAddLink, d.addLink)
	query(d, mux, CallLinks, func(ctx context.Context, _ socket.None, _ *socket.Stream) ([]weblink.Row, error) {
		links, err := d.syncer.WebLinks(ctx, &wire.LinkRequest{})
		return weblink.Rows(links), err
	})
	order(d, mux, CallRemoveLink, func(ctx context.Context, name string, _ *socket.Stream) error {
		_, err := d.syncer.WebLinks(ctx, &wire.LinkRequest{Remove: name})
		return err
	})
}

// addLink sends the device's saves first, so that the link gives what its author sees.
func (d *Device) addLink(ctx context.Context, request LinkRequest, _ *socket.Stream) ([]weblink.Row, error) {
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
	added := weblink.New(at.folder, at.rest, request.Valid, request.Password)
	if request.Revision != "" {
		_, revision, err := d.revisionOf(ctx, request.Path, request.Revision)
		if err != nil {
			return nil, err
		}
		added.Revision = revision.Id
	}
	links, err := d.syncer.WebLinks(ctx, &wire.LinkRequest{Add: added})
	if top, _, _ := bytes.Cut(at.rest, []byte("/")); link.IsNotFound(err) && string(top) == wire.PastName {
		return nil, errors.New("no link leads into the past: name a file's revision with --revision, or copy the directory out")
	} else if link.IsNotFound(err) {
		return nil, errors.New("the servers have no such file: it is missing here too, or is ignored, held or still open")
	}
	return weblink.Rows(links), err
}
