package deferred

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

const (
	noAccess = "this device may no longer write there"
	// shownBraked is how many braked files a status names, to show what happened.
	shownBraked = 5
)

// Report counts braked changes apart from those that are pending, since they wait for a person.
func (w *Work) Report(s *report.Status, f *tree.Folder, unsent int) {
	last := w.core.Deferral(f).Last()
	if last == nil || unsent == 0 || !f.Writer {
		return
	}
	braked := w.braked(f)
	if len(braked) == 0 {
		s.Add(f.Name, "%d changes wait on this device, because %s", unsent, last.Message)
		if first, found := w.firstToNeedRoom(f); found && last.LacksRoom() {
			s.Add(tree.PathOfOp(w.core, w.successor(first)), "this is the first save that waits for room. To give it up, and keep it in quarantine: vouch discard")
		}
		return
	}
	s.Braked, s.Pending = s.Braked+len(braked), s.Pending-unsent
	s.AddUnsynced(f.Name, "the changes to %d files stay on this device, because %s", len(braked), last.Message)
	s.Mark(report.Braked)
	s.Problems[len(s.Problems)-1].Tag = report.TagOf(report.Braked, f.Id, w.unsent(f)[0].Op.Id) // A stop lasts while its first change waits.
	for _, o := range braked[:min(len(braked), shownBraked)] {
		s.Add(tree.PathOfOp(w.core, o), "braked")
	}
}

// why says why a folder's queue waits for a person, if it does. Any refusal counts that is fresh, unless its cause is about to be set aside.
func (w *Work) why(f *tree.Folder, fresh bool) string {
	switch d := w.core.Deferral(f); {
	case !f.Writer:
		return noAccess
	case d.AwaitsApproval():
		return "braked"
	case fresh && d.Resting() && !d.Braked() && w.unwanted(f) == nil:
		return d.Last().Message
	}
	return ""
}

// Stopped lists the files whose finished saves wait for a person. fresh says that the servers have just been asked again.
func (c Commands) Stopped(fresh bool) []report.Problem {
	return c.stoppedBy(func(f *tree.Folder) string { return c.w.why(f, fresh) })
}

// StoppedEverywhere is Stopped for a device that the cluster refuses.
func (c Commands) StoppedEverywhere(ctx context.Context) []report.Problem {
	_ = c.w.core.AwaitQueued(ctx) // What is queued by then is still worth naming.
	return c.stoppedBy(func(*tree.Folder) string { return noAccess })
}

func (c Commands) stoppedBy(reasonIn func(*tree.Folder) string) (stopped []report.Problem) {
	core, why := c.w.core, map[string]string{}
	for _, f := range tree.AllFolders(core) {
		var ops []tree.Op
		var reason string
		core.Locked(func() {
			if reason = reasonIn(f); reason != "" {
				ops = c.w.unsent(f)
			}
		})
		tree.InChunks(core, ops, func(o tree.Op) { why[tree.PathOfOp(core, o)] = reason })
	}
	var undecided []tree.Key
	core.Locked(func() { undecided = c.w.cfg.Rules.Stopped() })
	tree.InChunks(core, undecided, func(k tree.Key) {
		if e := core.Get(k); e.Exists() && k.Folder.Writer {
			why[core.Path(e)] = "its folder's ignore rules cannot be read"
		} else if e.Exists() {
			why[core.Path(e)] = noAccess
		}
	})
	for _, path := range slices.Sorted(maps.Keys(why)) {
		stopped = append(stopped, report.Problem{Path: path, Message: why[path]})
	}
	return stopped
}

// CheckNotDeferred fails if a change at or under a path is refused for now, other than by the brake.
func (c Commands) CheckNotDeferred(folder uint64, path string) (err error) {
	c.in(folder, func(w *Work, f *tree.Folder) {
		if f == nil || w.core.Deferral(f).Last() == nil || w.core.Deferral(f).Braked() {
			return
		}
		for _, o := range w.unsent(f) {
			if waiting := tree.PathOfOp(w.core, o); strings.HasPrefix(waiting+"/", path+"/") {
				err = fmt.Errorf("a change to %q waits on this device, because %s", waiting, w.core.Deferral(f).Last().Message)
				return
			}
		}
	})
	return err
}

// concerns reports whether an op's file is, was or would be at or under a path.
func (w *Work) concerns(f *tree.Folder, q *entry.Queued, path string) bool {
	places := []*wire.Place{q.Op.Place, q.From}
	if e := w.core.Get(f.Key(q.Entry)); e.Entry != nil {
		places = append(places, e.Whereabouts(), e.Remote.GetPlace())
	}
	return path == f.Name || slices.ContainsFunc(places, func(place *wire.Place) bool {
		return tree.ReachesRoot(w.core, f, place) && strings.HasPrefix(tree.PathAt(w.core, f, place)+"/", path+"/")
	})
}

// Unsent counts the files at or under a path whose changes have yet to be committed.
func (c Commands) Unsent(ctx context.Context, path string) (int, error) {
	core := c.w.core
	if err := core.AwaitQueued(ctx); err != nil {
		return 0, err
	}
	var ops []tree.Op
	core.Locked(func() {
		if f := tree.FolderOf(core, path); f != nil {
			ops = c.w.unsent(f)
		}
	})
	files := map[uint64]bool{}
	tree.InChunks(core, ops, func(o tree.Op) {
		if c.w.concerns(o.Folder, o.Queued, path) {
			files[o.Entry] = true
		}
	})
	return len(files), nil
}

// SavedSoFar queues the changes made so far, and returns a time that none in a folder is dated after.
// They are what an approval covers, so they will leave without any that come later.
func (c Commands) SavedSoFar(ctx context.Context, folder uint64) (latestNs int64, _ error) {
	err := c.w.core.AwaitQueued(ctx)
	c.in(folder, func(w *Work, f *tree.Folder) {
		latestNs = w.cfg.Clock().UnixNano()
		for o := range w.core.Queue(f, 0) {
			latestNs = max(latestNs, o.Op.SavedNs)
		}
		// With the brake off there may be nothing to approve, and what an earlier approval covered must still go apart.
		if ops := w.unsent(f); len(ops) > 0 && (w.core.Deferral(f).Braked() || ops[0].Position > f.Stopped) {
			f.Stopped = ops[len(ops)-1].Position
		}
	})
	return latestNs, err
}

// IsUnbrakedFile reports a file, and no directory, in a folder where the brake is off.
func (c Commands) IsUnbrakedFile(path string) (is bool) {
	c.w.core.Locked(func() {
		e, err := c.w.core.Find(path)
		is = err == nil && !e.IsDir() && !c.w.core.Deferral(e.Folder).Braked()
	})
	return is
}
