package files

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"strings"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/order"
	"vouch/internal/device/rules/seen"
)

// PretendViews has a process read as many files as it is remembered for.
func (c *Core) PretendViews(p Process) {
	c.locked(func() {
		for id := range uint64(seen.MaxRecords) {
			c.intent.Program(p).Read(seen.Target{Path: 2 + id, File: 2 + id})
		}
	})
}

// PretendNames has every folder count this many names.
func (c *Core) PretendNames(count uint64) {
	c.locked(func() {
		for _, f := range c.all {
			f.names = count
		}
	})
}

// WithoutDownloads holds back new downloads, which take no time in a test, while do runs.
func (c *Core) WithoutDownloads(do func()) {
	connected := c.connected.Swap(false)
	do()
	if connected {
		c.SetConnected(true)
	}
}

// Unsettled counts the changes that wait for the rest of a save.
func (c *Core) Unsettled() int {
	c.mu.Lock()
	defer c.unlock()
	return len(c.due)
}

// Behind describes the entries that have not caught up, for a failure's message.
func (c *Core) Behind() string {
	c.mu.Lock()
	defer c.unlock()
	var text strings.Builder
	for k, behind := range c.incoming {
		_, wanted := c.wanted[k]
		fmt.Fprintf(&text, "%x %+v wanted=%v %v: %s\n", k.id, behind, wanted, c.stalled[k], describeTrees(c.get(k)))
		if behind.blocker != 0 {
			fmt.Fprintf(&text, "  behind %x: %s\n", behind.blocker, describeTrees(c.get(key{k.folder, behind.blocker})))
		}
	}
	for _, f := range c.all {
		for _, o := range f.queue.Ops {
			fmt.Fprintf(&text, "queued at %d, state %d, behind %v: %s %s\n", o.Position, o.State, f.queue.Waiting, o.Op.Verb, o.Op.Place.Name)
		}
	}
	return text.String()
}

func describeTrees(e *file) string {
	if e == nil {
		return "no entry"
	}
	return fmt.Sprintf("%s local %x/%s agreed %x/%s remote %x/%s deleted=%v landed=%x unsent=%v saved=%v", e.Kind,
		e.Place.GetDirectory(), e.Place.GetName(), e.Agreed.GetPlace().GetDirectory(), e.Agreed.GetPlace().GetName(),
		e.Remote.GetPlace().GetDirectory(), e.Remote.GetPlace().GetName(), e.Remote.GetDeleted(), e.Landed, e.Unsent != nil, e.Saved != nil)
}

// Audit recomputes what the ledger keeps up to date step by step, and reports any difference.
func (c *Core) Audit() (err error) {
	c.mu.Lock()
	defer c.unlock()
	check := func(ok bool, format string, args ...any) {
		if !ok {
			err = errors.Join(err, fmt.Errorf(format, args...))
		}
	}
	uses, stored := map[uint64]uint64{}, int64(0)
	claims := map[spot]uint64{}
	for _, f := range c.all {
		var turns order.Waiting
		for _, h := range c.awaited {
			if h.node.folder == f {
				turns.Hold(h.turn)
			}
		}
		for _, turn := range c.postponed.Turns(f.shared()) {
			turns.Hold(turn)
		}
		named, inodes := 0, map[uint64]uint64{}
		for _, id := range c.lastParts(entryTable.in(f)) {
			e := c.get(key{f, id})
			check(bytes.Equal(e.Encode(), c.index.Get(entryTable.in(f, id))), "%x was changed and not saved", id)
			stored += entry.StoredBytes(e.Entry)
			turns.Hold(e.Turn)
			turns.Hold(c.aftermath.TurnOf(e.shared()))
			if place := entry.ClaimOf(e.Entry); place != nil {
				claims[spotOf(f, place)] = id
			}
			for _, body := range entry.BodiesOf(e.Entry) {
				uses[body]++
			}
			if e.Place != nil {
				named++
				link, seen := inodes[e.inode()]
				check(!seen || link == e.Link && link != 0, "%x shares its inode number", id)
				inodes[e.inode()] = e.Link
				check(c.at(f, e.Place) == e, "%x is not listed: %s", id, describeTrees(e))
				check(c.parent(e).exists(), "%x is in no directory: %s", id, describeTrees(e))
				check(e.Saved != nil || e.Draft != nil, "%x has no content: %s", id, describeTrees(e))
			}
			check(!e.Vacated() || c.leaver(f, e.Agreed.Place) == e, "%x is not a leaver: %s", id, describeTrees(e))
			check(e.Link == 0 || e.Place != nil, "%x is a link without a name", id)
			n := c.byEntry[e.key]
			check((e.Draft != nil) == (n != nil && n.work != nil), "%x and its node disagree about a draft", id)
			check(!c.isCompanion(e) || e.Place != nil, "%x is a journal without a name", id)
		}
		check(named == len(c.lastParts(nameTable.in(f))), "the name table has extra rows")
		check(fmt.Sprint(turns) == fmt.Sprint(f.queue.Waiting), "turns %v are kept, not %v", f.queue.Waiting, turns)
		check(uint64(named) == f.names, "%d names, not %d", named, f.names)
		for _, o := range f.queue.Ops {
			if body := o.Bytes.GetBody(); body != 0 {
				uses[body]++
			}
		}
	}
	check(maps.Equal(claims, c.claims), "the claims are %v, not %v", c.claims, claims)
	check(stored == c.space.WholeBytes(), "%d bytes are stored, not %d", stored, c.space.WholeBytes())
	for _, id := range c.lastParts(asideTable.key()) {
		if job := c.errands.Promised(id); job.Saved != nil {
			uses[job.Saved.Body]++
		}
	}
	for _, body := range c.postponed.Bodies() {
		uses[body]++
	}
	for body, count := range uses {
		check(max(1, decodeCount(c.index.Get(sharedTable.key(body)))) == count, "body %x has %d users", body, count)
		check(c.index.Get(garbageTable.key(body)) == nil, "body %x is in use, and garbage", body)
	}
	for _, body := range c.lastParts(sharedTable.key()) {
		check(uses[body] > 1, "body %x is not shared", body)
	}
	return err
}

// ForgetHeights leaves directories as a release without those bounds stored them.
func (c *Core) ForgetHeights() {
	c.eachBeneath(c.allFolders()[0].root(), func(e *file) {
		e.Height = 0
		c.save(e)
	})
}
