package aftermath

import (
	"context"
	"slices"
	"strings"
	"time"

	"vouch/internal/device/rules/held"
	"vouch/internal/device/rules/timings"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A directory that takes another's name puts each of its files in the place of one with another history.
// A rename must not walk a tree, so they are compared afterwards, when the old ones may be only on the servers.

const maxVacancies = 4096

type spot struct {
	directory tree.Key
	name      string
}

type vacancy struct {
	id uint64
	at time.Time
}

func (w *Watch) directoryChanged(change tree.Change) {
	e, from := change.After, change.Before.Place
	if from != nil && !from.EqualVT(e.Place) {
		w.vacated.Add(spot{e.Folder.Key(from.Directory), string(from.Name)}, vacancy{e.ID, w.Stopwatch()})
		w.noteArrival(w.Core.At(e.Folder, from))
		w.noteArrival(e)
	}
}

// noteArrival passes over a colleague's move, which their own device checks.
func (w *Watch) noteArrival(e tree.File) {
	if !e.Exists() || e.Kind != wire.Kind_DIRECTORY || e.Ignored || e.Agreed != nil && slices.Equal(e.Agreed.Parent, e.Remote.GetId()) {
		return
	}
	at := spot{e.Folder.Key(e.Place.Directory), string(e.Place.Name)}
	if old, found := w.vacated.Peek(at); found && w.vacated.Remove(at) && old.id != e.ID && w.Stopwatch().Sub(old.at) <= timings.Lateness {
		w.schedule(w.expect(e.Key, tree.EncodeCount(old.id)))
	}
}

// checkDirectory begins a check of each file that may be a stump, or is still being written.
func (w *Watch) checkDirectory(ctx context.Context, c *check) error {
	var files []tree.Key
	isOpen := map[tree.Key]bool{}
	w.Core.EachBeneath(c.Key, func(e tree.File) {
		if e.Kind == wire.Kind_FILE && !e.Ignored {
			if files = append(files, e.Key); e.Draft != nil {
				isOpen[e.Key] = true
			}
		}
	})
	for _, k := range files {
		shape, err := w.shapeOfSave(ctx, k, nil, held.ShapeOf)
		if err == nil && (shape.MayBeCut() || isOpen[k]) {
			err = w.compare(ctx, c, k)
		}
		if err != nil {
			return err
		}
	}
	w.Core.Locked(func() { w.end(c) })
	return nil
}

func (w *Watch) compare(ctx context.Context, directory *check, k tree.Key) (err error) {
	var path string
	var replaced *wire.Content
	var isWithin, isKnown bool
	old := k.Folder.Key(tree.DecodeCount(directory.replaced))
	w.Core.Locked(func() {
		if isWithin = w.Core.Get(k).Exists() && w.Core.Within(k, directory.Key); isWithin {
			path = strings.TrimPrefix(w.Core.Path(w.Core.Get(k)), w.Core.Path(w.Core.Get(directory.Key)))
			replaced, isKnown = w.contentAt(old, path)
		}
	})
	if isWithin && !isKnown {
		replaced, err = w.lastContentAt(ctx, old, path, k.ID)
	}
	if replaced.GetSize() > 0 {
		value, _ := replaced.MarshalVT() // It has no way to fail.
		w.Core.Locked(func() {
			if e := w.Core.Get(k); e.GetDraft() != nil {
				w.expect(k, value)
			} else if e.Exists() {
				w.begin(k, value)
			}
		})
	}
	return unlessNotFound(err)
}

// contentAt takes a path that begins with a slash.
func (w *Watch) contentAt(directory tree.Key, path string) (_ *wire.Content, found bool) {
	if top := w.Core.Get(directory); top.Exists() {
		if e, err := w.Core.Lookup(w.Core.Path(top) + path); err == nil {
			return e.Saved.GetContent(), true
		}
	}
	return nil, false
}

// lastContentAt is contentAt for a file that has been deleted, other than the successor. The directory's own move may reach the servers meanwhile.
func (w *Watch) lastContentAt(ctx context.Context, directory tree.Key, path string, successor uint64) (last *wire.Content, _ error) {
	for asked := ""; ; {
		var top string
		err := w.eachRevision(ctx, &wire.HistoryRequest{Folder: directory.Folder.Id, File: directory.ID}, func(_ *wire.Revision, at []byte) { top = string(at) })
		if err != nil || top == asked {
			return last, err
		}
		asked, last = top, nil
		err = w.eachRevision(ctx, &wire.HistoryRequest{Folder: directory.Folder.Id, Path: []byte(top + path), WithEarlierFiles: true}, func(r *wire.Revision, _ []byte) {
			if r.File != successor && r.Kind == wire.Kind_FILE && !r.Deleted {
				last = r.Content
			}
		})
		if last != nil || unlessNotFound(err) != nil {
			return last, err
		}
	}
}

func (w *Watch) eachRevision(ctx context.Context, request *wire.HistoryRequest, visit func(r *wire.Revision, path []byte)) error {
	for {
		reply, err := w.History(ctx, request)
		for i, r := range reply.GetRevisions() {
			visit(r, reply.Paths[i])
			request.AfterSeq = r.Seq
		}
		if !reply.GetMore() {
			return err
		}
	}
}
