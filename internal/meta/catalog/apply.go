package catalog

import (
	"bytes"
	"slices"

	"vouch/internal/meta/history"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// budget bounds the rows that one command deletes.
const budget = 2048

// Apply runs a command, and reports whether it should be given again.
func (c *Catalog) Apply(command *wire.VaultCommand, timeNs int64) (more bool) {
	switch s := c.State; {
	case command.Attach != nil && (s.GetColdObjects() == 0 || command.Abandon || bytes.Equal(command.Vault, s.Vault)):
		return c.attach(command.Vault, *command.Attach, timeNs)
	case !s.Attached() || !bytes.Equal(command.Vault, s.Vault):
	case command.LocalForNs != nil:
		c.setLocalFor(*command.LocalForNs)
	case command.Hurry:
		s.Hurried, s.HurriedChanges = s.Queued, s.Changes
	case s.Adopting:
		c.adopt(command.Adopt, command.Adopted)
	case command.Listed != nil:
		c.listed(command.Listed)
	case command.HorizonNs != 0:
		s.HorizonNs = max(s.HorizonNs, command.HorizonNs)
	case command.AskPoints != nil:
		c.askPoints(command.AskPoints)
	case command.Audit != nil:
		next := c.askAudit()
		next.ReadAll = next.ReadAll || command.Audit.ReadAll
	case command.Damage != nil:
		c.damage(command.Damage, timeNs)
	case command.Begin != nil:
		s.Term, s.Serial = &wire.VaultTerm{Number: s.Term.GetNumber() + 1, Salt: slices.Clone(command.Begin)}, 0
		if s.Audit == nil { // Only here, so that whatever was being uploaded is either shelved by then, or never.
			s.Audit, s.NextAudit = s.NextAudit, nil
		}
	case !command.Term.EqualVT(s.Term) || command.Serial <= s.Serial: // A late copy could name an object that has been deleted.
	case slices.ContainsFunc(command.Seen, c.lacks): // The same positions in the queue hold other blocks here.
		s.Term = &wire.VaultTerm{Number: s.Term.GetNumber()}
	default:
		s.Serial = command.Serial
		for _, upload := range command.Shelve {
			if upload.Id.GetTerm().EqualVT(s.Term) {
				c.shelve(upload, false)
			}
		}
		c.notePoint(command.Point)
		c.notePoints(command.Points)
		c.move(command.Move)
		c.pass(command.Pass, timeNs)
		c.find(command.Findings, timeNs)
		c.forget(command.Deleted)
	}
	return false
}

func (c Catalog) lacks(mark *wire.HistoryMark) bool {
	has, err := history.Has(c.Tx, mark)
	if err != nil {
		kv.Fail("%w", err)
	}
	return !has
}

// attach first deletes the rows of any other vault.
func (c *Catalog) attach(vault []byte, place string, timeNs int64) (more bool) {
	if c.State.Attached() && bytes.Equal(vault, c.State.Vault) {
		c.State.Place = place
		return false
	}
	var keys []kv.Key
	kv.Scan(c.Tx, kv.Table(Tag).Raw(c.State.GetCleared()), kv.Table(Tag).End(), func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return len(keys) < budget
	})
	for _, key := range keys {
		c.Tx.Delete(key)
	}
	s := Detached(c.State)
	if c.State = s; len(keys) == budget {
		s.Cleared = keys[budget-1][1:]
		return true
	} else if len(vault) > 0 {
		s.Vault, s.Place, s.FirstTerm, s.AuditedNs = slices.Clone(vault), place, s.Term.Number+1, timeNs
		c.Blocks.Scan(wire.BlockKey{}, func(wire.BlockKey, Block) bool {
			s.Walk = &wire.VaultWalk{SinceNs: timeNs, First: true}
			return false
		})
		c.Tick(timeNs)
		c.Changed()
	}
	return false
}

// shelve makes an object cold if it takes a block from one that is.
func (c Catalog) shelve(upload *wire.VaultUpload, cold bool) {
	if kv.Get(c.Tx, objectKey(slotOf(upload.Id))) != nil {
		return
	}
	o := &wire.VaultObject{Id: upload.Id, Size: upload.Size, ShelvedNs: c.State.ClockNs}
	blocks, seen := c.Blocks.Get(wire.SplitKeys(upload.Records.GetKeys())), map[wire.BlockKey]bool{}
	for i := range upload.Records.Len() {
		key, length := upload.Records.Key(i), upload.Records.Lengths[i]
		if !seen[key] && length > 0 && c.wants(blocks[i]) {
			cold = cold || c.holder(blocks[i]).GetCold()
			c.Release(key.Folder, blocks[i].Location)
			c.Blocks.Locate(key, *blocks[i], location{o.Id.Term.Number, o.Id.Number, uint64(o.RecordBytes), uint64(length)}.encode())
			o.LiveBytes += length
		} else {
			o.DeadFolders = with(o.DeadFolders, key.Folder)
		}
		o.RecordBytes, seen[key] = o.RecordBytes+length, true
	}
	c.State.Objects, c.State.Bytes = c.State.Objects+1, c.State.Bytes+uint64(o.Size)
	c.setCold(o, cold)
	c.settle(o)
}

// damage keeps the object's locations, since some of its records may be the last copies. Its table
// may be what is damaged, so only a walk finds its blocks.
func (c Catalog) damage(id *wire.ObjectID, timeNs int64) {
	o := c.object(id)
	if o.GetLiveBytes() == 0 || o.Damaged {
		return
	}
	o.Damaged, o.Leaving = true, true
	c.State.Damaged, c.State.DamageFound = c.State.Damaged+1, c.State.DamageFound+1
	c.State.Salvaged = 0
	c.emptied(slotOf(id))
	c.settle(o)
	if c.State.Walk == nil {
		c.State.Walk = &wire.VaultWalk{SinceNs: timeNs}
	} else {
		c.State.Walk.Again = true
	}
}

// pass queues the unread blocks again, so that one which is lost holds up no other.
func (c Catalog) pass(p *wire.VaultPass, timeNs int64) {
	if p == nil {
		return
	}
	s, wereUnread := c.State, c.State.Unread
	for s.Passed < min(p.Through, s.Queued) {
		s.Passed++
		entry := kv.Load[wire.VaultEntry](c.Tx, queueKey(s.Passed))
		if s.QueuedBytes -= entry.Blocks.Bytes(); entry.Unread {
			s.Unread -= uint64(entry.Blocks.Len())
			for key := range entry.Blocks.All() {
				c.Tx.Delete(unreadKey(key))
			}
		}
		c.Tx.Delete(queueKey(s.Passed))
	}
	switch {
	case p.Walked == nil || s.Walk == nil:
	case len(p.Walked) > 0:
		s.Walk.After = slices.Clone(p.Walked)
	case s.Walk.Again:
		s.Walk = &wire.VaultWalk{SinceNs: s.Walk.SinceNs}
	default:
		s.Walk = nil
	}
	for _, id := range p.Emptied {
		c.emptied(slotOf(id))
	}
	if p.DamageFound == s.DamageFound {
		s.Salvaged = max(s.Salvaged, p.Salvaged)
	}
	unread := &wire.VaultBlocks{}
	for key, length := range p.Unread.All() {
		if kv.Get(c.Tx, unreadKey(key)) == nil {
			c.Tx.Set(unreadKey(key), []byte{1})
			unread.Add(key, length)
		}
	}
	c.queue(unread, timeNs, true)
	if s.Unread += uint64(unread.Len()); s.Unread < wereUnread { // The last point may lack them.
		c.Changed()
	}
	if s.Unread == 0 {
		s.UnreadSinceNs = 0
	} else if s.UnreadSinceNs == 0 {
		s.UnreadSinceNs = timeNs
	}
}

func (c Catalog) find(f *wire.VaultFindings, timeNs int64) {
	s := c.State
	if f == nil || s.Audit == nil {
		return
	}
	for _, stray := range f.Strays { // Its term has ended, so it can never be shelved.
		if !stray.Id.GetTerm().EqualVT(s.Term) && c.object(stray.Id) == nil && kv.Get(c.Tx, strayKey(stray.Id)) == nil {
			c.Tx.Set(strayKey(stray.Id), []byte{1})
			c.retire(&wire.VaultObject{Id: stray.Id, Size: stray.Size, Stray: true})
			s.Strays = s.Retired
		}
	}
	for _, id := range f.Damaged {
		c.damage(id, timeNs)
	}
	for _, id := range f.Unerased {
		if o := c.object(id); o.GetLiveBytes() > 0 && !o.Unerased {
			o.Unerased = true
			s.Unerased++
			c.settle(o)
		}
	}
	if s.Audit.After, s.Audit.Objects = f.Through, s.Audit.Objects+f.Objects; f.Through != "" {
		return
	}
	if len(s.Audit.Purged) > 0 {
		s.EraseThrough = s.Retired
	}
	s.Audits, s.AuditedNs, s.Audit = s.Audit.Number, timeNs, nil
}

func (c Catalog) forget(through uint64) {
	for s := c.State; s.Deleted < min(through, s.Retired); {
		s.Deleted++
		o := kv.Load[wire.VaultObject](c.Tx, retiredKey(s.Deleted))
		if s.RetiredBytes -= uint64(o.Size); o.Stray {
			c.Tx.Delete(strayKey(o.Id))
		} else if c.object(o.Id) != nil {
			c.Tx.Delete(objectKey(slotOf(o.Id)))
		}
		c.Tx.Delete(retiredKey(s.Deleted))
	}
}
