package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"vouch/internal/collect"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// DeletedFolders lists those whose room has yet to be freed, the latest first.
func (a *Admin) DeletedFolders(ctx context.Context) ([]*wire.Folder, error) {
	folders, err := listFolders(ctx, a.Meta.DeletedFolders)
	slices.SortFunc(folders, func(x, y *wire.Folder) int { return cmp.Compare(y.DeletedNs, x.DeletedNs) })
	return folders, err
}

// DeleteFolder also removes its quota, which could raise an alarm that nobody can end.
func (a *Admin) DeleteFolder(ctx context.Context, name string) error {
	folder, err := a.Meta.Folder(ctx, name)
	if err != nil {
		return err
	}
	if labels, err := a.LabelNames(ctx, folder); err != nil {
		return err
	} else if len(labels) > 0 {
		return rpc.Errorf(rpc.Exists, "%q has %d labels, such as %q: first remove them by name, with `vouch admin label remove`", name, len(labels), labels[0])
	} else if err := a.ChangeAccess(ctx, &wire.AccessStep{Verb: wire.AccessStep_DELETE_FOLDER, Folder: name}); err != nil {
		return err
	}
	return a.Meta.ChangeUsage(ctx, &wire.UsageCommand{Folder: folder.Id, Quota: new(uint64)})
}

// endQuotasOfDeleted does the same for deletions that were repeated.
func (a *Admin) endQuotasOfDeleted(ctx context.Context) error {
	deleted, err := a.DeletedFolders(ctx)
	if rpc.CodeOf(err) == rpc.Invalid { // A server that lacks the call has none.
		return nil
	}
	for _, folder := range deleted {
		err = errors.Join(err, a.Meta.ChangeUsage(ctx, &wire.UsageCommand{Folder: folder.Id, Quota: new(uint64)}))
	}
	return err
}

// Undelete brings back the folder that was last deleted under a name, with no members.
func (a *Admin) Undelete(ctx context.Context, name, as string) error {
	deleted, err := a.DeletedFolders(ctx)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(deleted, func(f *wire.Folder) bool { return f.Name == name })
	if i < 0 {
		return rpc.Errorf(rpc.NotFound, "there is no deleted folder %q", name)
	}
	return a.ChangeAccess(ctx, &wire.AccessStep{Verb: wire.AccessStep_UNDELETE_FOLDER, FolderId: deleted[i].Id, Name: as})
}

// freeDeleted empties and forgets the folders that were deleted over 90 days ago.
func (a *Admin) freeDeleted(ctx context.Context) (freed collect.Report, _ error) {
	deleted, err := a.DeletedFolders(ctx)
	if err != nil && rpc.CodeOf(err) != rpc.Invalid { // A server that lacks the call has none.
		return freed, err
	}
	for _, folder := range deleted {
		if !folder.Expired {
			continue
		}
		labels, err := a.LabelNames(ctx, folder) // Only a restore can have brought any back.
		if err == nil {
			err = a.RemoveLabels(ctx, folder, labels)
		}
		if err != nil {
			return freed, err
		}
		head, err := a.Head(ctx, folder)
		if err != nil {
			return freed, err
		}
		done, err := a.DropHistory(ctx, folder, head, true)
		if freed = freed.Plus(done.Report); err == nil && done.Left == 0 {
			err = a.ChangeAccess(ctx, &wire.AccessStep{Verb: wire.AccessStep_FORGET_FOLDER, FolderId: folder.Id})
		}
		if err != nil {
			return freed, fmt.Errorf("free the deleted folder %q: %w", folder.Name, err)
		}
	}
	return freed, nil
}
