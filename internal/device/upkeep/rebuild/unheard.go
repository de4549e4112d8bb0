package rebuild

import (
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
)

// A sound index can still lack its last unsynced changes, to a power cut or to rot
// that looks like one. A save begun in that time is in the content store's journal
// alone, just like one that the index has finished with. Their order tells them apart.

// NoteOrder records that the index has heard of every draft so far.
func (b *Rebuilder) NoteOrder() {
	b.cfg.Index.Put(b.cfg.Tables.Order.Key(), tree.EncodeCount(b.cfg.Store.LastOrder()))
}

func (b *Rebuilder) isUnheardOf(found content.Recovered) bool {
	later := found.Order > tree.DecodeCount(b.cfg.Index.Get(b.cfg.Tables.Order.Key())) || !b.cfg.Index.Preceded() // With no witness, it may be any age.
	return !found.Download && (later || b.cfg.Index.Get(b.cfg.Tables.Unheard.Key(uint64(found.ID))) != nil)
}

// Disclaim takes something in flight that the index does not name. With a sound index, it was finished with, unless
// the index never heard of it. It reports a draft that is the caller's to set aside.
func (b *Rebuilder) Disclaim(found content.Recovered) (isTorn bool) {
	switch {
	case b.InDoubt():
		b.cfg.Orphanage.noteInJournal(found)
		b.unclaimed = append(b.unclaimed, found)
	case found.Version != nil && b.isUnheardOf(found): // It may have been sent, which only the servers know.
		b.cfg.Index.Put(b.cfg.Tables.Unheard.Key(uint64(found.ID)), tree.Present)
		b.unclaimed = append(b.unclaimed, found)
	case found.Version != nil:
		found.Version.Retire()
		found.Version.Close()
	case b.isUnheardOf(found) && !found.IsEmpty():
		return true
	default:
		found.Draft.Discard()
	}
	return false
}

// judgeUnheardOf quarantines those saves that the servers did not get.
func (b *Rebuilder) judgeUnheardOf() error {
	for _, f := range tree.AllFolders(b.core) {
		r := b.newRun(f)
		member := false
		if b.core.Locked(func() { member = f.Member }); !member {
			continue
		}
		if err := r.recallHistory(); err != nil {
			return err
		}
		if err := r.settleInFlight(); err != nil {
			return err
		}
	}
	return b.settleUnclaimed(b.unclaimedOf(nil), nil)
}
