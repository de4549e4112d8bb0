package weblink

import (
	"bytes"
	"context"
	"crypto/sha256"

	"golang.org/x/sync/errgroup"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const lookupsAtOnce = 8

// Meta is the metadata servers.
type Meta interface {
	Browse(context.Context, *wire.BrowseRequest) (*wire.BrowseReply, error)
	Links(context.Context, *wire.LinkRequest) (*wire.Links, error)
}

// Answer serves a device, or with no device an administrator. The control group knows
// files only by their ids, so this asks the shards what a path names, and where each file is now.
func Answer(ctx context.Context, meta Meta, device string, request *wire.LinkRequest, mayRead func(folder uint64) error) (*wire.Links, error) {
	if add := request.Add; add != nil {
		if !IsSecret(add.Secret) || len(add.PasswordSum) != 0 && len(add.PasswordSum) != saltBytes+sha256.Size {
			return nil, rpc.Errorf(rpc.Invalid, "that link is malformed")
		} else if err := mayRead(add.Folder); err != nil { // Or the refusal would tell which names exist.
			return nil, err
		}
		found, err := target(ctx, meta, add)
		if err != nil {
			return nil, err
		}
		add.File, add.Path = found.Revision.File, found.Path
	}
	links, err := meta.Links(ctx, &wire.LinkRequest{Device: device, Id: request.Id, Add: request.Add, Remove: request.Remove, Page: request.Page})
	if err != nil {
		return nil, err
	}
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(lookupsAtOnce)
	for _, link := range links.All {
		if link.PasswordSum = make([]byte, min(len(link.PasswordSum), 1)); link.Works { // Only that there is one.
			lookups.Go(func() error { return locate(ctx, meta, link) })
		}
	}
	return links, lookups.Wait()
}

// target finds what a new link is to give. A revision must be of the file that has the path, or have had that path itself.
func target(ctx context.Context, meta Meta, add *wire.Link) (*wire.Listed, error) {
	living, err := meta.Browse(ctx, &wire.BrowseRequest{Folder: add.Folder, Root: wire.RootDirectory, Path: add.Path})
	file := living.GetFound().GetRevision()
	switch {
	case len(add.Revision) > 0 && (err == nil || rpc.CodeOf(err) == rpc.NotFound):
	case file.GetKind() == wire.Kind_SYMLINK:
		return nil, rpc.Errorf(rpc.Invalid, "that is a symbolic link: share what it points to")
	default:
		return living.GetFound(), err
	}
	fixed, err := meta.Browse(ctx, &wire.BrowseRequest{Folder: add.Folder, Root: wire.RootDirectory, Revision: add.Revision})
	if rpc.CodeOf(err) == rpc.NotFound || err == nil && fixed.Found.Revision.File != file.GetFile() && !bytes.Equal(fixed.Found.Path, add.Path) {
		return nil, rpc.Errorf(rpc.Invalid, "that is no saved revision of this file: see `vouch log`")
	}
	return fixed.GetFound(), err
}

func locate(ctx context.Context, meta Meta, link *wire.Link) error {
	switch reply, err := meta.Browse(ctx, &wire.BrowseRequest{Folder: link.Folder, Root: wire.RootDirectory, File: link.File, Revision: link.Revision}); rpc.CodeOf(err) {
	case rpc.OK:
		link.Path = reply.Found.Path
	case rpc.NotFound:
		link.Works = false
	default:
		return err
	}
	return nil
}
