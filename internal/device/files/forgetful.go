package files

import (
	"cmp"
	"encoding/base32"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"

	"vouch/internal/device/entry"
	"vouch/internal/wire"
)

// On a full or failing disk a device goes on showing what arrives, though its index cannot
// record that. After a crash the index is then sound, but older than what programs have seen.
// So the places that such changes touch are noted in the name of an empty file, which takes no
// room to change, and the next start answers for them only once it has caught up.
//
//	shown.POSITION.PLACES    An index that has not reached that position may be behind at those places.
const shownPrefix = "shown."

var (
	errForgotten  = fmt.Errorf("it changed while the disk could not record that, and only the servers know how: %w", syscall.EIO)
	errUnrecorded = fmt.Errorf("it has changed, and the disk cannot record that: %w", syscall.EIO)
	placesText    = base32.StdEncoding.WithPadding(base32.NoPadding)
)

// forgetful is what the index may lack of what has been shown.
type forgetful struct {
	forgotten places // By an earlier run.
	undurable places // Changed since the last round that synced the index began.
	newest    places // Changed since the last round began.
	unnoted   bool   // The file's name lacks some of that.

	shownName  string // Empty if there is no such file.
	nameAtRisk bool   // The disk would not sync it.
	distrusted bool   // The next start would rebuild the index anyway.
	durableOps uint64 // The last position in the queue that a round has synced.
}

func shownName(position uint64, p places) string {
	return fmt.Sprintf("%s%016x.%s", shownPrefix, position, placesText.EncodeToString(p[:]))
}

// loadForgotten runs during recovery, with the core locked.
func (c *Core) loadForgotten() error {
	items, err := c.cfg.Disk.List(".")
	c.forgotten.include(c.index.Get(forgottenTable.key()))
	for _, item := range items {
		rest, ours := strings.CutPrefix(item.Name, shownPrefix)
		if !ours {
			continue
		}
		digits, text, _ := strings.Cut(rest, ".")
		if position, _ := strconv.ParseUint(digits, 16, 64); position > c.index.Position() {
			noted, _ := placesText.DecodeString(text)
			c.forgotten.include(noted)
		}
		if c.shownName != "" { // A restored backup has brought another.
			_ = c.cfg.Disk.Remove(c.shownName)
		}
		c.shownName = item.Name
	}
	c.setForgotten(c.forgotten)
	return err
}

func (c *Core) setForgotten(p places) {
	if c.forgotten = p; p.isEmpty() {
		c.index.Delete(forgottenTable.key())
	} else {
		c.index.Put(forgottenTable.key(), p[:])
	}
}

// mayBeBehind takes nil for the list of folders.
func (c *Core) mayBeBehind(f *folder) bool {
	return f != nil && !c.forgotten.isEmpty() || c.forgotten.has(listingOf(folderList, 0))
}

func (c *Core) isForgotten(f *folder, place *wire.Place) bool {
	return place != nil && c.forgotten.has(spotOf(f, place))
}

// noteSynced hears that sync has changed what is at a place, which may be nil.
func (c *Core) noteSynced(f *folder, place *wire.Place) {
	if place == nil {
		return
	}
	for _, p := range [...]*places{&c.undurable, &c.newest} {
		p.add(spotOf(f, place))
		p.add(listingOf(f, place.Directory))
	}
	c.unnoted = true
}

// noteUnrecordedOp covers a change of this device's own that becomes a revision before the index has it.
func (c *Core) noteUnrecordedOp(o *op) {
	if o.position > c.durableOps && !c.index.Flush() {
		c.noteSynced(o.folder, o.From)
		c.noteSynced(o.folder, o.Op.Place)
		c.noteUndurable()
	}
}

// checkRecalled fails unless what is at a spot is no older than what was shown, and a restart will know as much.
func (c *Core) checkRecalled(s spot) error {
	switch {
	case c.forgotten.has(s):
		return errForgotten
	case c.undurable.has(s) && !c.distrusted && !c.index.Flush() && !c.noteUndurable():
		return errUnrecorded
	}
	return nil
}

func (c *Core) noteUndurable() (noted bool) {
	if c.unnoted {
		all := c.undurable
		all.include(c.forgotten[:])
		c.unnoted = c.renameShown(shownName(c.index.Position(), all)) != nil
	}
	return !c.unnoted && !c.nameAtRisk
}

func (c *Core) renameShown(name string) (err error) {
	if name == c.shownName {
		return nil
	}
	if c.shownName != "" {
		err = c.cfg.Disk.Rename(c.shownName, name)
	}
	if c.shownName == "" || isAbsence(err) {
		file, failure := c.cfg.Disk.OpenFile(name, os.O_WRONLY|os.O_CREATE, 0o600)
		if err = failure; err == nil {
			err = file.Close()
		}
	}
	if err == nil {
		c.shownName = name
	}
	return err
}

// syncIndex begins each round.
func (c *Core) syncIndex() error {
	var ops uint64
	c.locked(func() { c.newest, ops = places{}, c.lastPosition })
	err := c.index.Sync()
	c.locked(func() {
		if err != nil {
			c.noteUndurable()
			return
		}
		c.undurable, c.durableOps, c.distrusted, c.nameAtRisk = c.newest, ops, false, false
		if c.unnoted = c.unnoted && !c.undurable.isEmpty(); c.undurable.isEmpty() {
			_ = c.renameShown(shownName(0, places{})) // The next round tries again.
		}
	})
	return err
}

// syncWhatFits ends a round that failed. A full disk can still sync the markers, and all that was written before it filled.
func (c *Core) syncWhatFits(first bool) {
	if first {
		_ = c.store.SyncAll()
	}
	atRisk := c.cfg.Disk.SyncDir(".") != nil
	c.locked(func() { c.nameAtRisk = atRisk })
}

// keepsOnDemand reports whether a copy whose bytes a crash took stays on show without them. It is a
// revision that a full or failing disk may have held unsynced for long, and not just for a last second.
func (c *Core) keepsOnDemand(e *file, gone *entry.Stored) bool {
	isRevision := gone.CtimeNs == 0 || entry.SameContent(gone.Content, e.Remote.GetContent())
	return gone == e.Saved && isRevision && e.Draft == nil && e.Unsent == nil && e.Link == 0 && !c.witness.current.exists && !c.inDoubt()
}

// regainShown ends with nothing forgotten.
func (c *Core) regainShown() {
	if c.until(c.ctx, func() bool { return c.welcomed }) != nil {
		return
	}
	heads, err := c.heads(c.ctx)
	if cmp.Or(err, c.until(c.ctx, func() bool { return c.reviews == 0 && hasLearned(heads) })) != nil {
		return
	}
	_ = c.until(c.ctx, func() bool {
		c.setForgotten(c.stillBehind(heads))
		return c.forgotten.isEmpty()
	})
}

// stillBehind returns the forgotten places whose entries have yet to follow the log up to the heads.
func (c *Core) stillBehind(heads map[*folder]uint64) (left places) {
	for k, behind := range c.incoming {
		e := c.get(k)
		if e == nil || behind.seq > heads[k.folder] || c.excused(k) {
			continue
		}
		for _, place := range [...]*wire.Place{e.Place, e.Remote.GetPlace()} {
			if c.isForgotten(k.folder, place) {
				left.add(spotOf(k.folder, place))
				left.add(listingOf(k.folder, place.Directory))
			}
		}
	}
	return left
}
