package files

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"vouch/internal/device/rules/report"
	"vouch/internal/wire"
)

// Held lists the files that Status counts as held, for the administrators.
func (c *Core) Held() *wire.HeldFiles {
	c.mu.Lock()
	defer c.unlock()
	var s report.Status
	c.reportDrafts(&s)
	for k := range c.refusals {
		s.AddHeld(c.path(c.get(k)), "%s", c.get(k).Refused)
	}
	slices.SortFunc(s.Unsynced, func(a, b report.Problem) int { return strings.Compare(a.Path, b.Path) })
	list := &wire.HeldFiles{Count: uint32(s.Held), Unshared: c.rules.HasUnshared()}
	for _, p := range s.Unsynced[:min(len(s.Unsynced), wire.MaxHeldFiles)] {
		if e, err := c.findKnown(p.Path); err == nil {
			size, version := c.heldVersion(e)
			list.Files = append(list.Files, &wire.HeldFile{Path: []byte(p.Path), Reason: p.Message, Size: size, Version: version})
		}
	}
	return list
}

// heldVersion outlasts a restart, but not a write, even one that puts the time back.
func (c *Core) heldVersion(e *file) (size, version uint64) {
	size, attributes := e.Saved.GetContent().GetSize(), e.Saved.GetAttributes()
	if n := c.byEntry[e.key]; n != nil && n.work != nil && n.work.draft != nil {
		size, attributes = uint64(n.work.draft.Size()), n.work.Attributes
	}
	sum := wire.Sum(fmt.Append(nil, e.id, e.Draft.GetId(), e.Draft.GetSittings(), size, attributes.GetMtimeNs()))
	return size, binary.BigEndian.Uint64(sum[:])
}

// DecideHeld accepts or discards a file only as Held listed it. Unlike Accept, it shares nothing that was ignored.
func (c *Core) DecideHeld(listed *wire.HeldFile) (err error) {
	var found *file
	if c.locked(func() { found, err = c.findKnown(string(listed.Path)) }); err != nil {
		return err
	}
	err = c.withNode(found.key, func(n *node) (err error) {
		n.writing.Lock() // No write comes between the check and the save.
		defer n.writing.Unlock()
		refused := false
		c.locked(func() {
			e := c.get(found.key)
			if err = errors.New("it has changed since it was listed"); !e.exists() || c.byEntry[e.key] != n || n.beingWritten() {
				return
			}
			_, version := c.heldVersion(e)
			switch refused = e.Draft == nil && e.Refused != ""; {
			case version != listed.Version:
			case listed.Quarantine && refused:
				err = errors.New("it is a finished save, which only the device's person can move or delete")
			case listed.Quarantine:
				err = nil
			default:
				if err = c.acceptable(e); err == nil && refused {
					e.Refused = ""
					c.save(e)
				}
			}
		})
		if err != nil || refused {
			return err
		} else if listed.Quarantine {
			return c.discardAlone(n)
		}
		return errors.Join(c.lift(n), c.concludeAlone(n, true))
	})
	if err == nil && listed.Quarantine {
		return c.errands.Run()
	}
	return err
}
