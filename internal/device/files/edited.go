package files

import (
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/rounds"
)

// LeaveBodies gives a body of its own to each unsent save that the index names, if
// a save that it forgot has edited the old one. What has been sent is fetched instead.
func (v forRebuild) LeaveBodies(f *tree.Folder, edited map[uint64]bool) error {
	c := v.c
	var overtaken []*rounds.Tracked
	c.locked(func() {
		overtaken = slices.DeleteFunc(c.rounds.AppliedTo(edited), func(t *rounds.Tracked) bool { return len(t.Holders) != 1 || t.Holders[0].Folder != f })
	})
	for _, t := range overtaken {
		if err := c.leaveBody(t); err != nil {
			return err
		}
	}
	return nil
}

func (c *Core) leaveBody(t *rounds.Tracked) error {
	holder := func() *file {
		if len(t.Holders) == 1 && c.rounds.Live(uint64(t.Version.ID())) != nil {
			if e := c.get(ownKey(t.Holders[0])); e.Saved.GetVersion() == uint64(t.Version.ID()) && !e.Saved.Partial {
				return e
			}
		}
		return nil
	}
	var version *content.Version
	c.locked(func() {
		if holder() != nil {
			version = t.Version.Retain()
		}
	})
	if version == nil {
		return nil
	}
	defer version.Close()
	body, err := version.CopyOut()
	c.locked(func() {
		if e := holder(); e != nil && body != 0 && err == nil {
			c.changeBody(e, &entry.Stored{Body: uint64(body), Record: e.Saved.Record})
		}
	})
	return err
}
