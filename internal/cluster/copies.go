package cluster

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"vouch/internal/decisions"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A search for contents gives up past these, since it must not hold back an order.
const (
	maxLookups, maxFoldersRead = 1 << 20, 64
	lookupPatience             = 10 * time.Second
)

// holder is a file that has or had a content that was sought.
type holder struct {
	folder  uint64
	path    string // Its last, starting with the folder's name.
	last    *wire.Revision
	matches []*wire.Revision
}

// holdersElsewhere searches every folder but one, and reports whether it got through them all.
func (a *Admin) holdersElsewhere(ctx context.Context, except uint64, sought *decisions.Contents) (holders []*holder, whole bool) {
	folders, whole := a.foldersWith(ctx, except, sought.Firsts)
	for _, folder := range folders[:min(len(folders), maxFoldersRead)] {
		byFile := map[uint64]*holder{}
		err := a.eachRevision(ctx, &wire.HistoryRequest{Folder: folder.Id}, func(r *wire.Revision, at []byte) {
			h := byFile[r.File]
			if sought.Source(r) != nil {
				if h == nil {
					h = &holder{folder: folder.Id}
					byFile[r.File], holders = h, append(holders, h)
				}
				h.matches = append(h.matches, r)
			}
			if h != nil {
				h.last, h.path = r, folder.Name+"/"+string(at)
			}
		})
		whole = whole && err == nil
	}
	return holders, whole && len(folders) <= maxFoldersRead
}

// foldersWith returns those that retain any of some blocks.
func (a *Admin) foldersWith(ctx context.Context, except uint64, hashes []wire.Hash) (_ []*wire.Folder, whole bool) {
	if len(hashes) == 0 {
		return nil, true
	}
	folders, err := a.allFolders(ctx)
	if folders = slices.DeleteFunc(folders, func(f *wire.Folder) bool { return f.Id == except }); err != nil || len(folders)*len(hashes) > maxLookups {
		return nil, false
	}
	byShard, found := map[uint32][]wire.BlockKey{}, map[uint64]int{}
	for _, f := range folders {
		for _, hash := range hashes {
			byShard[wire.ShardOf(f.Id)] = append(byShard[wire.ShardOf(f.Id)], wire.BlockKey{Folder: f.Id, Hash: hash})
		}
	}
	for shard, all := range byShard {
		for keys := range slices.Chunk(all, wire.MaxBlockBatch) {
			if err == nil {
				err = a.countRetained(ctx, shard, keys, found)
			}
		}
	}
	return slices.DeleteFunc(folders, func(f *wire.Folder) bool { return found[f.Id] == 0 }), err == nil
}

func (a *Admin) countRetained(ctx context.Context, shard uint32, keys []wire.BlockKey, byFolder map[uint64]int) error {
	ctx, cancel := context.WithTimeout(ctx, lookupPatience)
	defer cancel()
	absent, err := a.Meta.Unnamed(ctx, shard, keys)
	if err != nil {
		return err
	}
	for _, key := range keys {
		byFolder[key.Folder]++
	}
	for _, key := range absent {
		byFolder[key.Folder]--
	}
	return nil
}

func (a *Admin) allFolders(ctx context.Context) ([]*wire.Folder, error) {
	return listFolders(ctx, a.Meta.Folders)
}

func listFolders(ctx context.Context, page func(context.Context, *wire.ListRequest) (*wire.FolderList, error)) (folders []*wire.Folder, _ error) {
	for request, more := (&wire.ListRequest{}), true; more; more = len(request.Page) > 0 {
		list, err := page(ctx, request)
		if err != nil {
			return nil, err
		}
		folders, request = append(folders, list.Folders...), &wire.ListRequest{Page: list.NextPage}
	}
	return folders, nil
}

// noteCopiesOfReplaced lists in an order the files that have a content which a drop through a position ends.
func (a *Admin) noteCopiesOfReplaced(ctx context.Context, order *wire.Order, through uint64) error {
	var ended decisions.Contents
	current := map[uint64]*wire.Revision{}
	if err := a.eachRevision(ctx, &wire.HistoryRequest{Folder: order.Folder.Id}, func(r *wire.Revision, _ []byte) {
		if old := current[r.File]; r.Seq <= through && !bytes.Equal(old.GetContent().GetHashes(), r.Content.GetHashes()) {
			ended.Add(old)
		}
		current[r.File] = r
	}); err != nil {
		return err
	}
	holders, whole := a.holdersElsewhere(ctx, order.Folder.Id, &ended)
	for _, r := range current {
		if !r.ByAdministrator() { // That is repeated first.
			ended.NoteCopy(order, order.Folder.Id, r, "")
		}
	}
	for _, h := range holders {
		ended.NoteCopy(order, h.folder, h.last, "")
	}
	order.MoreCopies = order.MoreCopies || !whole
	return nil
}

// orphan is a copy that the servers have lost, with the content that its source still has.
type orphan struct {
	*wire.Copy
	content *wire.Content
}

func (r *repetition) orphans(ctx context.Context) (orphans []orphan, _ error) {
	for _, c := range r.first.Copies {
		page, err := r.Meta.History(ctx, &wire.HistoryRequest{Folder: r.first.Folder.Id, Revision: c.Source})
		if err != nil && rpc.CodeOf(err) != rpc.NotFound {
			return nil, err
		} else if len(page.GetRevisions()) == 0 || slices.ContainsFunc(r.later, func(o *decisions.Order) bool { return o.Ends(c) }) {
			continue
		}
		content := page.Revisions[0].Content
		chain, _, err := r.chain(ctx, c.Folder, c.Revision.File)
		if err != nil {
			return nil, err
		} else if !slices.ContainsFunc(chain, func(r *wire.Revision) bool { return bytes.Equal(r.Content.GetHashes(), content.GetHashes()) }) {
			orphans = append(orphans, orphan{c, content})
		}
	}
	return orphans, nil
}

// remake puts a lost copy's content in its folder's history. Only its author knows what became of the file, so that is not made current.
func (r *repetition) remake(ctx context.Context, o orphan) error {
	folders, err := r.allFolders(ctx)
	if err != nil {
		return err
	}
	deleted, err := r.DeletedFolders(ctx)
	if err != nil {
		return err
	}
	folders = append(folders, deleted...)
	at := slices.IndexFunc(folders, func(f *wire.Folder) bool { return f.Id == o.Folder })
	if at < 0 {
		return rpc.Errorf(rpc.NotFound, "its folder is not in the backup")
	}
	for _, hash := range wire.SplitHashes(o.content.Hashes) {
		epoch, err := r.Meta.Epoch(ctx, wire.ShardOf(o.Folder))
		if err != nil {
			return err
		} else if block, err := r.Blocks.GetBlock(ctx, r.first.Folder.Id, hash); err != nil && r.areCollected(ctx, []wire.Hash{hash}) {
			return nil // The first purge has erased it, as after a recovery.
		} else if err != nil {
			return err
		} else if err := r.Blocks.Put(ctx, o.Folder, epoch, block); err != nil {
			return err
		}
	}
	id, was := randomID(), o.Revision
	file, place := wire.CopyID(id, 0), &wire.Place{Directory: wire.RootDirectory, Name: fmt.Appendf(nil, "lost copy %x", id[:4])}
	outcomes, err := r.recommit(ctx, &wire.Order{Folder: folders[at]}, []*wire.Op{
		{Id: id, File: file, Kind: was.Kind, Place: place, Attributes: was.Attributes, Content: o.content},
		{Id: randomID(), Verb: wire.Op_DELETE, File: file, Parent: id, Kind: was.Kind, Place: place, Origin: &wire.Origin{}},
	}, r.first)
	if err != nil {
		return err
	} else if len(outcomes) == 0 || outcomes[0].Result == wire.Outcome_REFUSED {
		return rpc.Errorf(rpc.Invalid, "its folder refuses it")
	}
	r.tell(fmt.Sprintf("%q was a copy of what is purged, and the servers had lost it. Its content is kept as the deleted file %q: restore that if it is missed, and otherwise purge it.",
		o.Path, folders[at].Name+"/"+string(place.Name)))
	return nil
}
