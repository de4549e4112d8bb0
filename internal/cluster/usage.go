package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"vouch/internal/collect"
	"vouch/internal/decisions"
	"vouch/internal/rpc"
	"vouch/internal/usage"
	"vouch/internal/wire"
)

// Usage returns the folders' figures, in their order.
func (a *Admin) Usage(ctx context.Context, folders ...*wire.Folder) ([]usage.Folder, error) {
	if len(folders) == 0 {
		return nil, nil
	}
	request := &wire.UsageRequest{}
	for _, folder := range folders {
		request.Folders = append(request.Folders, folder.Id)
	}
	reply, err := a.Meta.Usage(ctx, request)
	if rpc.CodeOf(err) == rpc.Invalid {
		return nil, fmt.Errorf("usage is known once the metadata servers are upgraded: %w", err)
	} else if err != nil {
		return nil, err
	}
	return usage.Folders(folders, reply), nil
}

// SetQuota takes zero for none.
func (a *Admin) SetQuota(ctx context.Context, folder *wire.Folder, bytes uint64) error {
	action := fmt.Sprintf("set the quota of %q to %s", folder.Name, humanize.IBytes(bytes))
	if bytes == 0 {
		action = fmt.Sprintf("remove the quota of %q", folder.Name)
	}
	return a.audited(ctx, action, func() (string, error) {
		return "", a.Meta.ChangeUsage(ctx, &wire.UsageCommand{Folder: folder.Id, Quota: &bytes})
	})
}

// Dropped is what dropping a folder's history did.
type Dropped struct {
	Deleted      int    `json:"deleted"` // Files and directories, if the folder was emptied.
	Left         int    `json:"left"`    // Those that were locked, or changed meanwhile.
	DroppedBytes uint64 `json:"dropped_bytes"`
	collect.Report
}

// Head returns the position of a folder's last revision.
func (a *Admin) Head(ctx context.Context, folder *wire.Folder) (uint64, error) {
	heads, err := a.Meta.Heads(ctx, &wire.HeadsRequest{Folders: []uint64{folder.Id}})
	if err != nil {
		return 0, err
	}
	return heads.Heads[0].GetSeq(), nil
}

// DropHistory ends, for good, every revision that had been replaced or deleted by a position, and collects the folder's
// garbage. If empty is set, it first deletes every file that has not changed since, and drops all history.
func (a *Admin) DropHistory(ctx context.Context, folder *wire.Folder, through uint64, empty bool) (Dropped, error) {
	action := fmt.Sprintf("drop the history of %q", folder.Name)
	if empty {
		action = fmt.Sprintf("empty %q and drop its history", folder.Name)
	}
	return a.dropHistory(ctx, &wire.Order{Folder: folder, Action: action, Through: through, DropHistory: true, Empty: empty, Author: a.author()}, nil)
}

// dropHistory takes a nil repetition the first time.
func (a *Admin) dropHistory(ctx context.Context, order *wire.Order, again *repetition) (done Dropped, err error) {
	folder, through := order.Folder, order.Through
	var first *decisions.Order
	if again != nil {
		first = again.first
	}
	err = a.ordered(ctx, order, func() (string, error) {
		// Counting first also fails before any deletion, if the shard cannot yet drop history.
		if err := a.Meta.ChangeUsage(ctx, &wire.UsageCommand{Folder: folder.Id, Count: true}); err != nil {
			return "", err
		}
		if order.Empty {
			if err := a.deleteAll(ctx, order, first, &done); err != nil {
				return "", err
			}
		}
		switch {
		case again != nil:
			through, err = again.dropReach(ctx, through)
		case order.Empty:
			through, err = a.Head(ctx, folder)
		}
		if err == nil && again == nil { // What was current at the order is kept by any repeat.
			err = a.noteCopiesOfReplaced(ctx, order, order.Through)
		}
		if err != nil {
			return "", err
		}
		if done.DroppedBytes, err = a.dropReplaced(ctx, folder, through); err != nil {
			return "", err
		}
		return fmt.Sprintf(": %d files and directories deleted, %s dropped", done.Deleted, humanize.IBytes(done.DroppedBytes)), nil
	})
	if err != nil {
		return done, err
	}
	if err := a.Meta.ChangeUsage(ctx, &wire.UsageCommand{Folder: folder.Id, ForgetUploadsAfterNs: new(int64)}); err != nil {
		return done, err
	}
	done.Report, err = a.Collector().Folder(ctx, folder.Id)
	return done, err
}

// dropReplaced returns by how much the folder shrank, which is less than was dropped if others saved meanwhile.
func (a *Admin) dropReplaced(ctx context.Context, folder *wire.Folder, through uint64) (uint64, error) {
	if through == 0 {
		return 0, nil
	}
	before, err := a.Usage(ctx, folder)
	if err == nil {
		err = a.Meta.ChangeUsage(ctx, &wire.UsageCommand{Folder: folder.Id, DropThrough: through})
	}
	if err != nil {
		return 0, err
	}
	after, err := a.Usage(ctx, folder)
	if err != nil {
		return 0, err
	}
	return before[0].StoredBytes - min(before[0].StoredBytes, after[0].StoredBytes), nil
}

// deleteAll commits ordinary deletions, so whatever is saved after the order's position stays. It notes in the order which files those are.
func (a *Admin) deleteAll(ctx context.Context, order *wire.Order, first *decisions.Order, done *Dropped) error {
	var seen *wire.Undoing
	if first != nil {
		seen = first.Seen()
	}
	folder, directories, spared := order.Folder.Id, map[uint64]*wire.Revision{}, map[uint64]bool{}
	for _, file := range order.Spared {
		spared[file] = true
	}
	defer func() { order.Spared = slices.Sorted(maps.Keys(spared)) }()
	count := func(file uint64, deleted bool) {
		if deleted {
			done.Deleted++
		} else {
			done.Left, spared[file] = done.Left+1, true
		}
	}
	for request := (&wire.SnapshotRequest{Folder: folder}); ; {
		page, err := a.Meta.Snapshot(ctx, request)
		if err != nil {
			return err
		}
		var files []*wire.Revision
		for _, r := range page.Revisions {
			switch {
			case !r.Within(order.Through, seen) || spared[r.File]:
				count(r.File, false)
			case r.Kind == wire.Kind_DIRECTORY:
				directories[r.File] = r
			default:
				files = append(files, r)
			}
		}
		if err := a.delete(ctx, order, files, first, count); err != nil {
			return err
		}
		if len(page.NextPage) == 0 {
			return a.delete(ctx, order, deepestFirst(directories), first, count)
		}
		request = &wire.SnapshotRequest{Folder: folder, Page: page.NextPage}
	}
}

func deepestFirst(directories map[uint64]*wire.Revision) (sorted []*wire.Revision) {
	depths := map[*wire.Revision]int{}
	for _, r := range directories {
		for above := r; above != nil; above = directories[above.Place.Directory] {
			depths[r]++
		}
		sorted = append(sorted, r)
	}
	slices.SortFunc(sorted, func(a, b *wire.Revision) int { return cmp.Compare(depths[b], depths[a]) })
	return sorted
}

func (a *Admin) delete(ctx context.Context, order *wire.Order, revisions []*wire.Revision, first *decisions.Order, count func(file uint64, deleted bool)) error {
	for batch := range slices.Chunk(revisions, wire.MaxCommitOps) {
		ops := make([]*wire.Op, len(batch))
		for i, r := range batch {
			// With an origin it counts as a rewind does: as meant, and as no mass change.
			ops[i] = &wire.Op{Id: randomID(), Verb: wire.Op_DELETE, File: r.File, Parent: r.Id, Kind: r.Kind, Place: r.Place, Origin: &wire.Origin{}}
		}
		outcomes, err := a.recommit(ctx, order, ops, first)
		if err != nil {
			return err
		}
		for i, outcome := range outcomes {
			count(ops[i].File, outcome.Result == wire.Outcome_APPLIED || outcome.Result == wire.Outcome_MERGED)
		}
	}
	return nil
}

func randomID() []byte {
	id := make([]byte, wire.IDSize)
	_, _ = rand.Read(id) // It never fails.
	return id
}

// Collect runs one whole collection, and erases what was purged. The uploads that it takes stop counting against their folders' quotas.
func (a *Admin) Collect(ctx context.Context, grace time.Duration, bookmark *collect.Bookmark) (collect.Report, error) {
	all, err := a.Meta.Usage(ctx, &wire.UsageRequest{})
	if err != nil && rpc.CodeOf(err) != rpc.Invalid { // A server that lacks the call has no quotas.
		return collect.Report{}, err
	}
	erased, err := a.freeDeleted(ctx)
	if err != nil {
		return erased, err
	}
	for _, f := range all.GetFolders() {
		if f.Usage.Purges > f.Usage.Erased {
			report, err := a.erasePurged(ctx, f)
			if erased = erased.Plus(report); err != nil {
				return erased, err
			}
		}
		if f.Usage.UploadBytes == 0 {
			continue
		}
		if err := a.Meta.ChangeUsage(ctx, &wire.UsageCommand{Folder: f.Folder, ForgetUploadsAfterNs: new(int64(grace))}); err != nil {
			return collect.Report{}, err
		}
	}
	collector := a.Collector()
	collector.Bookmark = bookmark
	report, err := collector.Whole(ctx, grace)
	report = report.Plus(erased)
	report.Unerased = erased.Unreachable
	return report, err
}
