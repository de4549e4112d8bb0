package folder

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// sweepGap is the longest pause within what counts as one act of deleting a
// tree. A device removes the children first, over many commits.
const sweepGap = 2 * time.Minute

// change is what a rewind wants of one file. A nil want means deleted.
type change struct{ now, want *wire.Revision }

// Rewind plans the ops that bring back an earlier state. It returns the whole
// plan, ignoring the request's page. The ops' ids follow from seed, which must
// be random.
func Rewind(r kv.Reader, request *wire.RewindRequest, seed wire.ID) (_ []*wire.RewindStep, err error) {
	defer kv.Catch(&err)
	v, top := view{r, request.Folder}, cleanPath(request.Path)
	var changes map[uint64]*change
	if request.ToTimeNs == 0 && request.Device == "" {
		changes, err = v.lastSweep(top)
	} else {
		changes, err = v.changesSince(request.ToTimeNs, request.Device)
	}
	if err != nil {
		return nil, err
	}
	return newPlanner(v, changes, top, seed).plan(), nil
}

// changesSince undoes the log after a time, or only one device's part in it.
func (v view) changesSince(timeNs int64, device string) (map[uint64]*change, error) {
	state := v.state()
	if timeNs != 0 && timeNs < state.ExpiredTimeNs {
		oldest := time.Unix(0, state.ExpiredTimeNs).UTC().Format(time.RFC3339)
		return nil, rpc.Errorf(rpc.NotFound, "the folder's history before %s has expired", oldest)
	}
	first := state.Expired.Seq
	kept := sort.Search(int(state.Head.Seq-first), func(i int) bool {
		return v.entry(first+uint64(i)+1).Revision.TimeNs > timeNs
	})
	changes := map[uint64]*change{}
	v.scanLog(first+uint64(kept), func(entry *wire.LogEntry) bool {
		r := entry.Revision
		undone := device == "" || r.Device == device
		c := changes[r.File]
		switch {
		case c == nil && !undone:
			return true
		case c == nil:
			c = &change{}
			changes[r.File] = c
			if entry.Replaces != 0 {
				c.want = living(v.entry(entry.Replaces).Revision)
			}
		case !undone:
			c.want = replay(c.want, c.now, r)
		}
		c.now = r
		return true
	})
	return changes, nil
}

func living(r *wire.Revision) *wire.Revision {
	if r == nil || r.Deleted {
		return nil
	}
	return r
}

// replay keeps another device's step, from before to after, on top of want.
func replay(want, before, after *wire.Revision) *wire.Revision {
	edited := before.Deleted || !bytes.Equal(before.ContentId, after.ContentId)
	switch {
	case after.Deleted:
		return nil
	case want == nil && edited:
		return after
	case want == nil:
		return nil
	}
	want = successor(want)
	if edited {
		want.Kind, want.Content, want.Attributes = after.Kind, after.Content, after.Attributes
	}
	if !before.Attributes.EqualVT(after.Attributes) {
		want.Attributes = after.Attributes
	}
	if !before.Place.EqualVT(after.Place) {
		want.Place = after.Place
	}
	return want
}

// lastSweep undoes the latest run of deletions at or below a path.
func (v view) lastSweep(top []byte) (map[uint64]*change, error) {
	if _, err := v.lookup(top); err != nil {
		return nil, err
	}
	names := newPaths(v.head)
	var graves []*wire.Revision
	for _, file := range v.numbers(v.table(graveTag)) {
		if r := v.head(file); within(names.of(r), top) {
			graves = append(graves, r)
		}
	}
	slices.SortFunc(graves, func(a, b *wire.Revision) int { return cmp.Compare(b.Seq, a.Seq) })
	changes, taken := map[uint64]*change{}, map[string]bool{}
	expired := v.state().Expired.Seq
	for i, r := range graves {
		if r.Seq <= expired || i > 0 && graves[i-1].TimeNs-r.TimeNs > int64(sweepGap) {
			break
		}
		if path := string(names.of(r)); !taken[path] {
			taken[path] = true
			changes[r.File] = &change{now: r, want: v.entry(v.entry(r.Seq).Replaces).Revision}
		}
	}
	return changes, nil
}

// inOrder lists the changes that pass keep, by their present path.
func inOrder(changes map[uint64]*change, names paths, keep func(*change) bool) []*change {
	kept := map[*change][]byte{}
	for _, c := range changes {
		if keep(c) {
			kept[c] = names.of(c.now)
		}
	}
	return slices.SortedFunc(maps.Keys(kept), func(a, b *change) int {
		return cmp.Or(bytes.Compare(kept[a], kept[b]), cmp.Compare(a.now.Seq, b.now.Seq))
	})
}
