package files

import (
	"errors"
	"syscall"

	"vouch/internal/device/anchor"
	"vouch/internal/device/index"
	"vouch/internal/device/mirror"
	"vouch/internal/device/verdict"
)

// relinker holds the bodies that an emptied store is to get back from files/. Until that
// is done, as on a full disk, files/ stands still and no save is given up.
type relinker struct {
	lostBodies mirror.Survivors // Changed under both roundMu and the core's lock.
	lacking    lacking

	anchor *anchor.Anchor
}

// recoverStore runs during recovery, with the core locked.
func (c *Core) recoverStore() error {
	if c.loadLacking(); c.anchor.Found != "" {
		return nil
	}
	found, lost, err := c.mirror.FindSurvivors()
	if err != nil {
		return err
	}
	for _, k := range lost {
		c.noteLacking(ownKey(k))
	}
	for _, path := range found.Paths() {
		c.noteIncident(path, verdict.Missing)
	}
	if err = c.linkBack(found); errors.Is(err, syscall.ENOSPC) {
		c.lostBodies, err = found, nil
	} else if err == nil {
		_ = c.store.Redo() // As Open would have.
	}
	return err
}

func (c *Core) linkBack(found mirror.Survivors) error {
	err := c.mirror.LinkBack(found)
	if err == nil {
		c.advanceAnchor(true)
	}
	return err
}

// finishRelinking begins each round.
func (c *Core) finishRelinking() error {
	if len(c.lostBodies) == 0 {
		return nil
	}
	err := c.linkBack(c.lostBodies)
	c.locked(func() {
		if c.diskError = err; err == nil {
			c.lostBodies = nil
			c.outbox.Uploadable.Raise()
		}
	})
	return err
}

// advanceAnchor may make none while bodies are still to be linked back.
func (c *Core) advanceAnchor(mayCreate bool) {
	c.anchor.Advance(mayCreate, func() (index.Testimony, uint64) { return c.index.Testimony(), c.store.Reached() })
}
