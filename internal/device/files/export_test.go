package files

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"strings"

	"vouch/internal/device/entry"
	"vouch/internal/device/order"
	"vouch/internal/device/seen"
	"vouch/internal/device/tree"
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
			c.index.Put(countTable.In(f.shared()), tree.EncodeCount(count))
			c.names.Recall(f.shared())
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
	for k, behind := range c.backlog.All() {
		fmt.Fprintf(&text, "%x %+v wanted=%v %v: %s\n", k.ID, behind, c.transfers.Of(k).Wanted, c.transfers.Of(k).Failure, describeTrees(c.get(ownKey(k))))
		if behind.Blocker != 0 {
			fmt.Fprintf(&text, "  behind %x: %s\n", behind.Blocker, describeTrees(c.get(ownKey(k.Folder.Key(behind.Blocker)))))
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
	claims := map[tree.Spot]uint64{}
	for _, f := range c.all {
		var turns order.Waiting
		for _, h := range c.awaited {
			if h.node.folder == f {
				turns.Hold(h.turn)
			}
		}
		named, inodes := 0, map[uint64]uint64{}
		for _, id := range c.lastParts(entryTable.In(f.shared())) {
			e := c.get(key{f, id})
			check(bytes.Equal(e.Encode(), c.index.Get(entryTable.In(f.shared(), id))), "%x was changed and not saved", id)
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
		check(named == len(c.lastParts(nameTable.In(f.shared()))), "the name table has extra rows")
		check(fmt.Sprint(turns) == fmt.Sprint(f.queue.Waiting), "turns %v are kept, not %v", f.queue.Waiting, turns)
		check(uint64(named) == tree.DecodeCount(c.index.Get(countTable.In(f.shared()))), "the count of names is not %d", named)
		for _, o := range f.queue.Ops {
			if body := o.Bytes.GetBody(); body != 0 {
				uses[body]++
			}
		}
	}
	check(maps.Equal(claims, c.backlog.Claims()), "the claims are %v, not %v", c.backlog.Claims(), claims)
	check(stored == c.space.WholeBytes(), "%d bytes are stored, not %d", stored, c.space.WholeBytes())
	for _, id := range c.lastParts(asideTable.Key()) {
		if job := c.errands.Promised(id); job.Saved != nil {
			uses[job.Saved.Body]++
		}
	}
	for body, count := range uses {
		check(max(1, tree.DecodeCount(c.index.Get(sharedTable.Key(body)))) == count, "body %x has %d users", body, count)
		check(c.index.Get(garbageTable.Key(body)) == nil, "body %x is in use, and garbage", body)
	}
	for _, body := range c.lastParts(sharedTable.Key()) {
		check(uses[body] > 1, "body %x is not shared", body)
	}
	return err
}

// ForgetHeights leaves directories as a release without those bounds stored them.
func (c *Core) ForgetHeights() {
	c.names.EachBeneath(tree.AllFolders(view{c})[0].Root(), func(found tree.File) {
		e := c.own(found)
		e.Height = 0
		c.save(e)
	})
}

// LateLooks counts the questions about programs that were answered with the core locked.
func (c *Core) LateLooks() (count int) {
	c.locked(func() { count = c.intent.Looks.Late })
	return count
}
