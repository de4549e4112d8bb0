package files

import (
	"context"
	"slices"

	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/disk"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// errand is a draft, an open version or a bare body on its way to quarantine.
type errand struct {
	*entry.Aside
	id        uint64 // Of a draft or a bare body. A saved version that is remembered draws one.
	draft     *content.Draft
	version   *content.Version
	ifDamaged bool   // The version is kept only if it fails a check.
	then      func() // Runs, with the core locked, once it is safely there.
	// unlessSent asks the servers for a save that they may have after all. Then nothing is kept.
	unlessSent *wire.HistoryRequest
	wasSent    bool
}

func (c *Core) addErrand(job *errand) {
	c.errands = append(c.errands, job)
	c.attend.raise()
}

// rememberErrand adds one that outlasts a restart.
func (c *Core) rememberErrand(job *errand) {
	value, _ := job.MarshalVT()
	c.index.Put(asideTable.key(job.id), value)
	c.addErrand(job)
}

// quarantineSaved keeps a save that is about to leave the folder. Its bytes are not freed until they are copied.
func (c *Core) quarantineSaved(e *file, aside *entry.Aside) {
	version := c.openWhole(e)
	if version == nil {
		return
	}
	job := &errand{Aside: aside.CloneVT(), id: c.newID(), version: version}
	job.Saved = e.LastWhole().CloneVT()
	if t := c.tracked[job.Saved.Version]; t == nil || t.retired {
		job.Saved.Version = 0
	}
	c.joinBody(job.Saved.Body)
	c.useBodies(nil, []uint64{job.Saved.Body})
	c.holdSaved(job)
	c.rememberErrand(job)
}

func (c *Core) holdSaved(job *errand) {
	t := c.tracked[job.Saved.Version]
	if t != nil {
		t.ops++
	}
	job.then = func() {
		if t != nil {
			t.ops--
			c.reviewVersion(t)
		}
		c.useBodies([]uint64{job.Saved.Body}, nil)
		c.unsettled.raise()
	}
}

// resumeSaved takes up such an errand after a restart.
func (c *Core) resumeSaved(r *recovery, job *errand) {
	name, saved := content.Name{Path: job.Path}, job.Saved
	if c.reclaimVersion(r, name, saved.Version, saved.Content); c.claimVersion(r, saved.Version, saved.Content) {
		job.version = c.tracked[saved.Version].version.Retain()
		job.version.Rename(name)
	} else if _, err := c.cfg.Disk.Lstat(content.Path(content.ID(saved.Body))); !disk.IsAbsence(err) {
		job.version, _ = c.store.Open(name, content.Manifest{Content: saved.Content, Body: content.ID(saved.Body), Record: saved.Record})
	}
	if job.version == nil && !r.stale {
		c.notify(job.Path, "a save was lost on its way to quarantine")
	}
	c.holdSaved(job)
	c.addErrand(job)
}

// runErrands copies to quarantine. What fails, as on a full disk, stays on the list.
func (c *Core) runErrands() error {
	c.errandMu.Lock()
	defer c.errandMu.Unlock()
	var jobs []*errand
	c.locked(func() { jobs = slices.Clone(c.errands) })
	var failure error
	for _, job := range jobs {
		if err := c.runErrand(job); err != nil {
			failure = err
			continue
		}
		c.locked(func() {
			c.errands = slices.DeleteFunc(c.errands, func(other *errand) bool { return other == job })
			c.index.Delete(asideTable.key(job.id))
			if job.then != nil {
				job.then()
			}
			c.announceChange()
		})
	}
	c.locked(func() { c.errandError = failure })
	return failure
}

func (c *Core) runErrand(job *errand) (err error) {
	if job.unlessSent != nil {
		if _, err := c.cfg.Remote.History(c.ctx, job.unlessSent); err != nil && rpc.CodeOf(err) != rpc.NotFound {
			return err
		} else if job.wasSent = err == nil; !job.wasSent {
			job.unlessSent = nil
		}
	}
	switch {
	case job.wasSent:
	case job.draft != nil:
		job.draft.Rename(content.Name{File: job.draft.File(), Path: job.Path})
		_, err = job.draft.SetAside(job.Reason)
	case job.id != 0 && job.Saved == nil:
		if _, err = c.quarantine.Move(job.Path, job.Reason, content.Path(content.ID(job.id))); disk.IsAbsence(err) {
			return nil // An earlier try moved it.
		}
	case job.ifDamaged:
		err = job.version.SetAsideIfDamaged(withoutFetch(context.Background()), job.Reason)
	case job.version != nil:
		_, err = job.version.SetAside(job.Reason)
	}
	if err == nil && job.version != nil {
		job.version.Close()
	}
	return err
}

func (c *Core) errandsInBackground() {
	err := c.runErrands()
	c.locked(func() { c.runningErrands = false })
	if err == nil {
		c.attend.raise()
	}
}
