// Package setaside copies things to a device's quarantine in the background, and tries until each is there.
//
// It is a part of the core, as package tree describes. Methods need the core locked unless they say otherwise.
package setaside

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/index"
	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/tree"
	"vouch/internal/disk"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Errand is a draft, an open version or a bare body on its way to quarantine.
type Errand struct {
	*entry.Aside
	ID        uint64 // Of a draft or a bare body. A saved version that is remembered draws one.
	Draft     *content.Draft
	Version   *content.Version
	IfDamaged bool   // The version is kept only if it fails a check.
	Then      func() // Runs, with the core locked, once it is safely there.
	// UnlessSent asks the servers for a save that they may have after all. Then nothing is kept.
	UnlessSent *wire.HistoryRequest
	SentAs     *wire.Revision
}

// List is the errands that are not done yet.
type List struct {
	Core       tree.Host
	Index      *index.Index
	Table      tree.Table
	Quarantine *quarantine.Store
	Sharers    func(body uint64) uint64 // As in package bodies.
	History    func(context.Context, *wire.HistoryRequest) (*wire.HistoryReply, error)

	waiting      []*Errand
	spared       map[uint64]*entry.Aside
	failure      error
	inBackground bool
	running      clock.Mutex // Taken before the core's lock.
}

// Len counts them.
func (l *List) Len() int { return len(l.waiting) }

// Err is why the last run left some.
func (l *List) Err() error { return l.failure }

// Add adds one that a restart forgets.
func (l *List) Add(job *Errand) {
	l.waiting = append(l.waiting, job)
	l.Core.WantUpkeep()
}

// Remember adds one that outlasts a restart.
func (l *List) Remember(job *Errand) {
	l.store(job.ID, job.Aside)
	l.Add(job)
}

// Promise records that a draft is bound for quarantine, should the client stop before its errand is added. The first reason stands.
func (l *List) Promise(id uint64, aside *entry.Aside) {
	if l.Promised(id) == nil {
		l.store(id, aside)
	}
}

func (l *List) store(id uint64, aside *entry.Aside) {
	value, _ := aside.MarshalVT()
	l.Index.Put(l.Table.Key(id), value)
}

// Promised returns what was recorded or remembered under an id, or nil.
func (l *List) Promised(id uint64) *entry.Aside {
	value := l.Index.Get(l.Table.Key(id))
	if value == nil {
		return nil
	}
	aside := new(entry.Aside)
	_ = aside.UnmarshalVT(value) // It passed the index's checksum.
	return aside
}

// Recall runs at the start. resume gives each remembered errand its bytes, and reports whether it is still to be done.
func (l *List) Recall(resume func(*Errand) bool) {
	for _, id := range tree.LastParts(l.Index, l.Table.Key()) {
		if job := (&Errand{Aside: l.Promised(id), ID: id}); resume(job) {
			l.Add(job)
		} else {
			l.Index.Delete(l.Table.Key(id))
		}
	}
}

// Start runs them in the background. After a failure it does so only to retry.
func (l *List) Start(retry bool) {
	if len(l.waiting) == 0 || l.failure != nil && !retry || l.inBackground {
		return
	}
	l.inBackground = true
	l.Core.Spawn(func() {
		err := l.Run()
		l.Core.Locked(func() {
			if l.inBackground = false; err == nil {
				l.Core.WantUpkeep()
			}
		})
	})
}

// Run copies to quarantine. What fails, as on a full disk, stays on the list. The core is not locked.
func (l *List) Run() (failure error) {
	l.running.Lock()
	defer l.running.Unlock()
	var jobs []*Errand
	l.Core.Locked(func() { jobs = slices.Clone(l.waiting) })
	for _, job := range jobs {
		if err := l.run(job); err != nil {
			failure = err
			continue
		}
		l.Core.Locked(func() {
			l.waiting = slices.DeleteFunc(l.waiting, func(other *Errand) bool { return other == job })
			if l.Index.Delete(l.Table.Key(job.ID)); job.Then != nil {
				job.Then()
			}
			l.Core.Announce()
		})
	}
	l.Core.Locked(func() { l.failure = failure })
	return failure
}

func (l *List) run(job *Errand) (err error) {
	if job.UnlessSent != nil {
		if reply, err := l.History(l.Core.Context(), job.UnlessSent); err != nil && rpc.CodeOf(err) != rpc.NotFound {
			return err
		} else if len(reply.GetRevisions()) > 0 {
			job.SentAs = reply.Revisions[0]
		} else {
			job.UnlessSent = nil
		}
	}
	switch {
	case job.SentAs != nil:
	case job.Draft != nil && l.isOneCopyTooMany(job):
		job.Draft.Discard()
		l.Core.Locked(func() { l.Core.Notify(job.Path, tooManyCopies) })
	case job.Draft != nil:
		name := job.Draft.Name()
		name.Path = job.Path
		job.Draft.Rename(name)
		_, err = job.Draft.SetAside(job.Reason)
	case job.ID != 0 && job.Saved == nil:
		if _, err = l.Quarantine.In(job.Folder).Move(job.Path, job.Reason, content.Path(content.ID(job.ID))); disk.IsAbsence(err) {
			return nil // An earlier try moved it.
		}
	case job.IfDamaged:
		err = job.Version.SetAsideIfDamaged(context.WithoutCancel(l.Core.LocalContext()), job.Reason)
	case job.Version != nil:
		if _, err = job.Version.SetAside(job.Reason); errors.Is(err, syscall.ENOSPC) && l.hasBodyToItself(job) {
			_, err = job.Version.LinkAside(job.Reason)
		}
	}
	if err == nil && job.Version != nil {
		job.Version.Close()
	}
	return err
}

// hasBodyToItself reports a save whose body only errands use, so that nothing will write to it. The core is not locked.
func (l *List) hasBodyToItself(job *Errand) (has bool) {
	body, errands := uint64(job.Version.Manifest().Body), uint64(0)
	l.Core.Locked(func() {
		for _, other := range l.waiting {
			if other.Saved.GetBody() == body {
				errands++
			}
		}
		has = job.Saved.GetBody() == body && !job.Saved.Fresh && l.Sharers(body) <= errands
	})
	return has
}
