// Package scope is the web app's only way to a folder's metadata. A Scope is made from a grant or a link that
// the control group has just vouched for, and its shard answers with nothing outside it.
package scope

import (
	"bytes"
	"context"
	"slices"

	"vouch/internal/device/rules/sharing"
	"vouch/internal/rewind"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// ErrNoFile is the same for what is not there and what is out of reach.
var ErrNoFile = rpc.Errorf(rpc.NotFound, "there is no such file")

// Shards are the metadata servers.
type Shards interface {
	Browse(context.Context, *wire.BrowseRequest) (*wire.BrowseReply, error)
	History(context.Context, *wire.HistoryRequest) (*wire.HistoryReply, error)
	Find(context.Context, *wire.FindRequest) (*wire.FindReply, error)
	Rewind(context.Context, *wire.RewindRequest) (*wire.RewindReply, error)
}

// Scope is the living files at and under a root.
type Scope struct {
	shards       Shards
	folder, root uint64
	isLink       bool
	fixed        []byte // If set, it is only this revision of the root.
}

// OfLink leaves out symbolic links, and the likely secrets under a directory, which were accepted for colleagues and not for strangers.
func OfLink(shards Shards, link *wire.Link) Scope {
	return Scope{shards, link.Folder, link.File, true, link.Revision}
}

// FolderID is that of the folder which it is in.
func (s Scope) FolderID() uint64 { return s.folder }

// Browse fills in what confines the request.
func (s Scope) Browse(ctx context.Context, request *wire.BrowseRequest) (*wire.BrowseReply, error) {
	request.Folder, request.Root, request.Revision = s.folder, s.root, s.fixed
	reply, err := s.shards.Browse(ctx, request)
	if err != nil {
		return nil, err
	} else if s.hides(reply.Found) {
		return nil, ErrNoFile
	}
	reply.Listed = slices.DeleteFunc(reply.Listed, s.hides)
	return reply, nil
}

func (s Scope) hides(file *wire.Listed) bool {
	return s.isLink && (file.Revision.Kind == wire.Kind_SYMLINK || sharing.LooksSecret(string(file.Path), file.Revision.Kind == wire.Kind_DIRECTORY))
}

// Retains fails once a revision has been purged, or has expired.
func (s Scope) Retains(ctx context.Context, revision *wire.Revision) error {
	_, err := s.revision(ctx, revision.Id)
	return err
}

func (s Scope) revision(ctx context.Context, id []byte) (*wire.Listed, error) {
	if len(id) != wire.IDSize {
		return nil, ErrNoFile
	}
	reply, err := s.shards.History(ctx, &wire.HistoryRequest{Folder: s.folder, Revision: id})
	if err != nil {
		return nil, err
	} else if len(reply.Revisions) == 0 {
		return nil, ErrNoFile
	}
	return &wire.Listed{Revision: reply.Revisions[0], Path: reply.Paths[0]}, nil
}

// Folder is a member's scope: all of a folder, and its history.
type Folder struct {
	Scope
	Grant *wire.Grant
}

// OfGrant returns a member's.
func OfGrant(shards Shards, grant *wire.Grant) Folder {
	return Folder{Scope{shards: shards, folder: grant.Folder.Id, root: wire.RootDirectory}, grant}
}

// Revision returns a retained one.
func (f Folder) Revision(ctx context.Context, id []byte) (*wire.Listed, error) {
	return f.revision(ctx, id)
}

// History returns the last revisions of the files that have had a path, newest first.
func (f Folder) History(ctx context.Context, path []byte, last int) (revisions []*wire.Revision, _ error) {
	for request := (&wire.HistoryRequest{Folder: f.folder, Path: path, Last: uint32(last), WithEarlierFiles: true}); ; {
		reply, err := f.shards.History(ctx, request)
		revisions = append(revisions, reply.GetRevisions()...)
		if revisions = revisions[max(0, len(revisions)-last):]; !reply.GetMore() {
			slices.Reverse(revisions)
			return revisions, err
		}
		request.AfterSeq = revisions[len(revisions)-1].Seq
	}
}

// IsPurged is false for a file that the folder has no record of.
func (f Folder) IsPurged(ctx context.Context, file uint64) (bool, error) {
	reply, err := f.shards.History(ctx, &wire.HistoryRequest{Folder: f.folder, File: file, WithPurged: true, Last: 1, OnlySizes: true})
	if rpc.CodeOf(err) == rpc.NotFound {
		return false, nil
	}
	return slices.ContainsFunc(reply.GetRevisions(), func(r *wire.Revision) bool { return r.Purge != nil }), err
}

// Search returns about so many of the living and deleted files whose paths have a text, and whether those are all.
func (f Folder) Search(ctx context.Context, text string, most int) (found []*wire.Listed, all bool, _ error) {
	for request := (&wire.FindRequest{Folder: f.folder, Text: text, LastNames: true}); len(found) < most && !all; {
		reply, err := f.shards.Find(ctx, request)
		if err != nil {
			return found, false, err
		}
		for i, revision := range reply.Revisions {
			found = append(found, &wire.Listed{Revision: revision, Path: reply.Paths[i]})
		}
		request.Page, all = reply.NextPage, len(reply.NextPage) == 0
	}
	return found, all, nil
}

// PlanUndeletion works out how a device would bring back a deleted file or tree.
func (f Folder) PlanUndeletion(ctx context.Context, path []byte, device string) (*rewind.List, error) {
	plan := new(rewind.List)
	return plan, rewind.Fetch(ctx, f.shards.Rewind, &wire.RewindRequest{Folder: f.folder, Path: bytes.Trim(path, "/"), Asker: device}, plan.Add, nil)
}
