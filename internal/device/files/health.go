package files

import (
	"errors"
	"maps"
	"slices"
	"time"

	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/verdict"
	"vouch/internal/device/sync/incident"
	"vouch/internal/wire"
)

const (
	maxNotices = 100
	retryDelay = time.Second
	settleTick = 20 * time.Millisecond
)

// health is what has gone wrong, and the work of putting it right.
type health struct {
	damaged   map[key]error // Files with bytes that could not be repaired yet.
	refusals  map[key]struct{}
	examined  map[*op]time.Time // See examineResting.
	notices   []report.Problem
	repaired  int
	strays    int
	incidents incident.Log

	unrepaired map[*folder]map[content.Name]content.Damage // Met in a rebuild, during which no repair may run.

	welcomed bool // The servers have listed this device's folders since it started.
	reviews  int  // Walks under way that may find more to publish or follow.
	retryNow bool
	attend   signal
	wakeAt   time.Time // When upkeep runs next if nothing attends to it. Zero for never.
}

func newHealth() health {
	return health{
		damaged: map[key]error{}, refusals: map[key]struct{}{},
		attend: newSignal(), unrepaired: map[*folder]map[content.Name]content.Damage{},
	}
}

func (c *Core) noteDamage(damage content.Damage) {
	c.reports.AddDamage(damage)
	c.attend.raise()
}

func (c *Core) noteHashed(draft *content.Draft, block int, hash wire.Hash) {
	if c.connected.Load() {
		c.reports.AddHashed(draft, block, hash)
		c.outbox.Uploadable.Raise()
	}
}

// hearDamage takes in the content store's reports.
func (c *Core) hearDamage() {
	reported := c.reports.TakeDamage()
	for f, met := range c.unrepaired {
		if !f.Rebuilding {
			reported = slices.AppendSeq(reported, maps.Values(met))
			delete(c.unrepaired, f)
		}
	}
	for _, damage := range reported {
		f := c.folderWithID(damage.Name.Folder)
		if f == nil {
			continue
		} else if f.Rebuilding && errors.Is(damage.Err, errRebuilding) {
			if c.unrepaired[f] == nil {
				c.unrepaired[f] = map[content.Name]content.Damage{}
			}
			c.unrepaired[f][damage.Name] = damage
			continue
		}
		e := c.get(key{f, damage.Name.File})
		if !e.exists() {
			e, _ = c.find(damage.Name.Path)
		}
		switch {
		case errors.Is(damage.Err, content.ErrFlipped):
			c.noteFlip(damage.Name.Path)
		case damage.Err == nil:
			if !damage.Further {
				c.repaired++
				c.noteIncident(damage.Name.Path, verdict.OfFound(verdict.Found{}))
			}
			if e != nil {
				c.mirror.Mark(f.shared(), e.Place, false) // The repair may have had to make its body anew.
			}
		case e != nil && e.Saved != nil && !e.Saved.Partial:
			c.noteDamaged(e, damage.Err)
		}
	}
}

func (c *Core) noteDamaged(e *file, err error) {
	if c.damaged[e.key] == nil {
		c.attend.raise()
		c.wantRepair(e)
	}
	c.damaged[e.key] = err
}

// wantRepair leaves a save that is on its way out to its upload, which knows whether the servers can help.
func (c *Core) wantRepair(e *file) {
	if !e.folder.Writer || !slices.ContainsFunc(c.queued[e.key], func(o *op) bool { return o.Bytes != nil }) {
		c.want(e.key, e.Saved.Content)
	}
}

// notify tells the person of something that is over and needs no remedy.
func (c *Core) notify(path, message string) {
	c.notices = append(c.notices[max(0, len(c.notices)+1-maxNotices):], report.Problem{Path: path, Message: message})
}

// Store returns what holds the device's bytes.
func (c *Core) Store() *content.Store { return c.store }
