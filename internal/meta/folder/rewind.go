package folder

import (
	"cmp"
	"fmt"
	"time"

	"vouch/internal/meta/folder/undo"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// sweepGap is the longest pause within what counts as one act of deleting a
// tree, unless one job made it. A device removes the children first, over many commits.
const sweepGap = 2 * time.Minute

// change is what a rewind wants of one file.
type change struct {
	now *wire.Revision
	undo.Result
}

// Rewind plans the ops that bring back an earlier state: undo says what each file should
// be, arrange makes a tree of that, and plan orders the ops. It returns the whole plan,
// ignoring the request's page. The ops' ids follow from seed, which must be random.
func Rewind(r kv.Reader, request *wire.RewindRequest, seed wire.ID) (_ *wire.RewindReply, err error) {
	defer kv.Catch(&err)
	t, top := target{view: view{r, request.Folder}}, cleanPath(request.Path)
	var seen bool
	if request.ToTimeNs == 0 && request.Device == "" {
		t.changes, err = t.lastSweep(top)
	} else {
		t.changes, seen, err = t.changesIn(undo.Scope{AfterNs: request.ToTimeNs, Device: request.Device, Through: request.Through, Repeats: request.Repeats}, top)
	}
	if err != nil {
		return nil, err
	}
	for _, file := range request.Spared {
		delete(t.changes, file)
	}
	t.spareLocked(request.Asker)
	t.arrange(top)
	return &wire.RewindReply{Steps: t.plan(seed), DeviceSeen: seen}, nil
}

// changesIn searches by the time of commit, which is never before the save. It may leave out what is not below top, but seen covers that too.
func (v view) changesIn(scope undo.Scope, top []byte) (_ map[uint64]*change, seen bool, _ error) {
	state := v.state()
	if scope.AfterNs != 0 && scope.AfterNs < state.ExpiredTimeNs {
		oldest := time.Unix(0, state.ExpiredTimeNs).UTC().Format(time.RFC3339)
		return nil, false, rpc.Errorf(rpc.NotFound, "the folder's history before %s has expired", oldest)
	}
	first, floorNs := v.lastBy(scope.AfterNs), int64(0)
	if first > state.Expired.Seq {
		floorNs = v.entry(first).Revision.TimeNs
	}
	touched, chains := v.touchedIn(scope, first, floorNs, top), map[uint64]*undo.Chain{}
	v.scanLog(first, func(entry *wire.LogEntry) bool {
		r := entry.Revision
		if r.Seq == touched.first[r.File] && touched.matters(r) {
			chains[r.File] = undo.After(outline(v.replacedBy(entry)), scope, touched.origins)
		}
		if chain := chains[r.File]; chain != nil {
			chain.Add(outline(r))
		}
		return true
	})
	changes := make(map[uint64]*change, len(chains))
	for file, chain := range chains {
		now, result := chain.Last(), chain.Result()
		v.fillOutline(now.Attributes, now.Seq)
		v.fillOutline(result.Want.GetAttributes(), result.Origin.Xattrs)
		changes[file] = &change{now, result}
		delete(chains, file)
	}
	for file := range touched.misdated {
		v.leave(changes, file, "the servers' clocks have gone back, so it may have been changed before that time or after")
	}
	return changes, len(touched.first)+len(touched.misdated) > 0, nil
}

// leave has a plan name a file, whether or not it changes that.
func (v view) leave(changes map[uint64]*change, file uint64, why string) {
	if changes[file] == nil {
		changes[file] = &change{now: v.head(file)}
		if c := changes[file]; !c.now.Deleted {
			c.Want = asItIs(c.now)
		}
	}
	changes[file].Left = cmp.Or(changes[file].Left, why)
}

// outline puts a hash in place of a revision's extended attributes, since a rewind holds whole chains and only compares those.
func outline(r *wire.Revision) *wire.Revision {
	if xattrs := r.GetAttributes().GetXattrs(); len(xattrs) > 0 {
		encoded, _ := (&wire.Attributes{Xattrs: xattrs}).MarshalVT()
		hash := wire.Sum(encoded)
		r.Attributes.Xattrs = []*wire.Xattr{{Value: hash[:]}}
	}
	return r
}

// fillOutline gives back the extended attributes of the revision at a position.
func (v view) fillOutline(attributes *wire.Attributes, seq uint64) {
	if len(attributes.GetXattrs()) > 0 {
		attributes.Xattrs = v.entry(seq).Revision.Attributes.Xattrs
	}
}

func (v view) replacedBy(entry *wire.LogEntry) *wire.Revision {
	if entry.Replaces == 0 {
		return nil
	}
	return v.entry(entry.Replaces).Revision
}

// lastSweep undoes the latest run of deletions at or below a path.
func (v view) lastSweep(top []byte) (map[uint64]*change, error) {
	tops, err := v.lookup(top)
	if err != nil {
		return nil, err
	}
	names, changes, taken := newPaths(v.head), map[uint64]*change{}, map[string]bool{}
	var later *wire.Revision
	var newest uint64 // The position of the last save of any file that is taken.
	for _, seq := range (subtree{v, top, tops, names}).deletions(func() {}) {
		entry := v.entry(seq)
		r := entry.Revision
		before := v.replacedBy(entry)
		if r.SavedNs != before.SaveTimeNs() { // One that was held to its parent's time says nothing of a pause.
			if later != nil && time.Duration(later.SaveTimeNs()-r.SaveTimeNs()).Abs() > sweepGap {
				// A deletion that pauses goes on to the file's directory. So does a service that has consumed files there for months, but then more were saved meanwhile.
				above := changes[r.Place.Directory]
				if above == nil || above.now.Device != r.Device {
					break
				} else if newest > r.Seq || entry.Job == 0 || entry.Job != v.entry(above.now.Seq).Job {
					v.leave(changes, r.File, fmt.Sprintf("it was deleted earlier, at %s. For it and any before it, rewind to a time", time.Unix(0, r.SaveTimeNs()).UTC().Format(time.RFC3339)))
					break
				}
			}
			later = r
		}
		if !isDirectory(r) {
			newest = max(newest, before.Seq)
		}
		if path := string(names.of(r)); !taken[path] {
			taken[path] = true
			changes[r.File] = &change{r, undo.After(before, undo.Scope{}, nil).Result()}
			if want := changes[r.File].Want; want != nil { // A rewind may have moved it aside before deleting it.
				want.Place = r.Place
			}
		}
	}
	return changes, nil
}
