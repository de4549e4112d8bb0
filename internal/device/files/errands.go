package files

import (
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/setaside"
	"vouch/internal/disk"
)

func (c *Core) newErrands() *setaside.List {
	sharers := func(body uint64) uint64 { return c.bodies.Sharers(body) }
	return &setaside.List{Core: view{c}, Index: c.index, Table: tree.Table(asideTable), Quarantine: c.quarantine, Sharers: sharers, History: c.cfg.Remote.History}
}

// quarantineSaved keeps a save that is about to leave the folder. Its bytes are not freed until they are copied.
func (c *Core) quarantineSaved(e *file, aside *entry.Aside) {
	c.quarantineStored(e.folder, c.openWhole(e), e.LastWhole(), aside)
}

func (c *Core) quarantineStored(f *folder, version *content.Version, saved *entry.Stored, aside *entry.Aside) {
	if version == nil {
		return
	}
	job := &setaside.Errand{Aside: aside.CloneVT(), ID: c.newID(), Version: version}
	job.Folder, job.Saved = f.Id, saved.CloneVT()
	if c.rounds.Live(job.Saved.Version) == nil {
		job.Saved.Version = 0
	}
	c.bodies.Join(job.Saved.Body)
	c.bodies.Use(nil, []uint64{job.Saved.Body})
	c.holdSaved(job)
	c.errands.Remember(job)
}

func (c *Core) holdSaved(job *setaside.Errand) {
	t := c.rounds.Get(job.Saved.Version)
	c.rounds.Use(t)
	job.Then = func() {
		c.rounds.Release(t)
		c.bodies.Use([]uint64{job.Saved.Body}, nil)
		c.unsettled.raise()
	}
}

// resumeSaved takes up such an errand after a restart.
func (c *Core) resumeSaved(r *recovery, job *setaside.Errand) {
	name, saved := content.Name{Folder: job.Folder, Path: job.Path}, job.Saved
	if c.reclaimVersion(r, name, saved.Version, saved.Content); c.claimVersion(r, saved.Version, saved.Content) {
		job.Version = c.rounds.Get(saved.Version).Version.Retain()
		job.Version.Rename(name)
	} else if _, err := c.cfg.Disk.Lstat(content.Path(content.ID(saved.Body))); !disk.IsAbsence(err) {
		job.Version, _ = c.store.Open(name, content.Manifest{Content: saved.Content, Body: content.ID(saved.Body), Record: saved.Record})
	}
	if job.Version == nil && !r.stale {
		c.notify(job.Path, "a save was lost on its way to quarantine")
	}
	c.holdSaved(job)
}
