package cluster

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"vouch/internal/meta/metaclient"
	"vouch/internal/wire"
)

// Lock is a lock, and where it is.
type Lock struct {
	*wire.Lock
	Folder uint64
	Path   string // Starts with the folder's name.
}

// Locks lists, by path, the locks at or beneath a path and held by a device. Either may be empty, for any.
func (a *Admin) Locks(ctx context.Context, top, device string) (locks []Lock, _ error) {
	folders, err := a.lockedFolders(ctx, top, device)
	if err != nil {
		return nil, err
	}
	for _, folder := range folders {
		list, err := a.Meta.Locks(ctx, &wire.LocksRequest{Folder: folder.Id, WithPaths: true})
		if err != nil {
			return nil, err
		}
		for i, lock := range list.Locks {
			path := folder.Name + "/" + string(list.Paths[i])
			if (device == "" || lock.Device == device) && (top == "" || strings.HasPrefix(path+"/", top+"/")) {
				locks = append(locks, Lock{lock, folder.Id, path})
			}
		}
	}
	slices.SortFunc(locks, func(a, b Lock) int { return strings.Compare(a.Path, b.Path) })
	return locks, nil
}

// lockedFolders fails for a folder or a device that does not exist, so that a typo cannot pass for having no locks.
func (a *Admin) lockedFolders(ctx context.Context, top, device string) (folders []*wire.Folder, _ error) {
	if device != "" {
		if _, err := a.Meta.Access(ctx, &wire.AccessRequest{Device: device}); err != nil {
			return nil, err
		}
	}
	if name, _, _ := strings.Cut(top, "/"); top != "" {
		list, err := a.Meta.Folders(ctx, &wire.ListRequest{Prefix: name, Limit: 1})
		if err == nil && (len(list.Folders) == 0 || list.Folders[0].Name != name) {
			err = fmt.Errorf("there is no folder %q", name)
		}
		return list.GetFolders(), err
	}
	m, err := a.Meta.FetchMap(ctx)
	if err != nil {
		return nil, err
	}
	for _, shard := range metaclient.Shards(m) {
		holders, err := a.Meta.LockHolders(ctx, shard)
		if err != nil {
			return nil, err
		}
		for _, h := range holders.Holders { // In order of folder.
			if device != "" && h.Device != device || len(folders) > 0 && folders[len(folders)-1].Id == h.Folder {
				continue
			}
			list, err := a.Meta.Folders(ctx, &wire.ListRequest{FolderId: h.Folder})
			if err != nil {
				return nil, err
			}
			folders = append(folders, list.Folders...)
		}
	}
	return folders, nil
}

// BreakLock ends a lock without its holder's word. It fails if the holder has moved it, or taken it again, since it was listed.
func (a *Admin) BreakLock(ctx context.Context, lock Lock) error {
	const longestPath = 500 // A note's length is limited.
	return a.audited(ctx, fmt.Sprintf("break the lock of %s on %.*q", lock.Device, longestPath, lock.Path), func() (string, error) {
		request := &wire.LockRequest{Folder: lock.Folder, Verb: wire.LockRequest_RELEASE, Device: lock.Device, Place: lock.Place, Id: lock.Id}
		reply, err := a.Meta.Lock(ctx, request)
		if err != nil || len(reply.News.GetEnded()) > 0 {
			return "", err
		}
		// A retry, or the holder, may have got there first.
		list, err := a.Meta.Locks(ctx, &wire.LocksRequest{Folder: lock.Folder})
		if slices.ContainsFunc(list.GetLocks(), func(now *wire.Lock) bool { return now.Device == lock.Device && now.File == lock.File }) {
			err = fmt.Errorf("%s has just moved %s, or locked it again", lock.Device, lock.Path)
		}
		return "", err
	})
}

// endLocks ends the locks of some revoked devices, which a shard's leader may not have noticed yet.
func (a *Admin) endLocks(ctx context.Context, revoked []string) error {
	for _, shard := range metaclient.Shards(a.Meta.Map()) {
		list, err := a.Meta.LockHolders(ctx, shard)
		if err != nil {
			return err
		}
		for _, h := range list.Holders {
			if slices.Contains(revoked, h.Device) {
				if _, err := a.Meta.Lock(ctx, &wire.LockRequest{Verb: wire.LockRequest_RELEASE_ALL, Folder: h.Folder, Device: h.Device, Id: h.LastId}); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
