package content

import (
	"errors"
	"io/fs"
	"slices"

	"vouch/internal/device/store/record"
	"vouch/internal/device/store/sectors"
	"vouch/internal/wire"
)

// A journal from a backup is whole, but wrong about the bodies that have been written since. Acting
// on it would cut them short, copy old edits over them or delete them. So it forgets those.

func (r *recovery) readJournal() ([]*record.Replayed, uint64, error) {
	replayed, lastOrder, whole, err := record.Read(r.cfg.Disk, journalName)
	behind := lastOrder < r.cfg.Reached
	if err != nil || whole && !behind && !r.cfg.IsOfOtherBodies {
		return replayed, lastOrder, err
	}
	if store, err := sectors.Lstat(r.cfg.Disk, bodiesDir); store == nil {
		return replayed, lastOrder, err
	}
	if r.cfg.Harmed != nil {
		r.directories.first = r.cfg.Harmed(behind)
	}
	if behind {
		replayed, err = r.forgetOutrun(replayed)
	}
	return replayed, max(lastOrder, r.cfg.Reached), err
}

func bodyOf(draft *record.Replayed) ID {
	switch {
	case draft.Sealed != nil:
		return ID(draft.Sealed.Body)
	case draft.Overlay:
		return ID(draft.Base.Body)
	}
	return ID(draft.Id)
}

func (r *recovery) forgetOutrun(replayed []*record.Replayed) ([]*record.Replayed, error) {
	byBody := map[ID][]*record.Replayed{}
	for _, draft := range replayed {
		byBody[bodyOf(draft)] = append(byBody[bodyOf(draft)], draft)
	}
	outrun := map[ID]bool{}
	for body, drafts := range byBody {
		var err error
		if outrun[body], err = r.hasOutrun(body, drafts); err == nil && outrun[body] && r.cfg.IndexIsBehind {
			// Under a name that the index does not know either, it is a leftover that nothing will repair.
			err = r.cfg.Disk.Rename(Path(body), Path(r.newID(body.MayBeWork())))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return slices.DeleteFunc(replayed, func(draft *record.Replayed) bool { return outrun[bodyOf(draft)] }), nil
}

// hasOutrun reports whether a body holds something that none of its drafts accounts for.
func (r *recovery) hasOutrun(body ID, drafts []*record.Replayed) (bool, error) {
	if first := drafts[0]; first.Sealed == nil && !first.Overlay {
		info, err := sectors.Lstat(r.cfg.Disk, Path(body))
		return info == nil && first.Current.Size > 0 || info != nil && info.Size() > first.Current.Size, err
	}
	if !r.cfg.IndexIsBehind || !slices.ContainsFunc(drafts, func(d *record.Replayed) bool { return !d.Retired || d.Applied && !d.Settled }) {
		return false, nil
	}
	found, err := r.Identify(Path(body))
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	}
	holds := func(f *record.Frozen) bool {
		return f != nil && ID(f.Body) == body && !Differ(found.Content, &wire.Content{Size: f.Size, Hashes: f.Hashes})
	}
	return err == nil && !slices.ContainsFunc(drafts, func(d *record.Replayed) bool { return holds(d.Sealed) || holds(d.Base) }), err
}
