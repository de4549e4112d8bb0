//go:build !race

package simulation

import (
	"slices"
	"time"

	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
	"vouch/internal/wire"
)

// What must hold in the vault's world, after each step and once it is calm.

func (w *vaultWorld) objects() []bucket.Object {
	listed, err := w.vault.Objects(w.ctx, shardID, "", 1<<20)
	w.must(err)
	return listed
}

// checkSafety counts a delete as done once it is sent. A shard that has gone back may name what was deleted since.
func (w *vaultWorld) checkSafety() {
	if !w.changed {
		return
	}
	w.changed = false
	w.last().checkOwn()
}

func (w *site) checkOwn() {
	if !w.owns() {
		return
	}
	retained := w.retained()
	w.checkSources(retained)
	for _, key := range retained {
		at := w.locate(key)
		w.checkCopies(key, at)
		for _, o := range at.Objects {
			name := vault.ObjectName(shardID, o.Id)
			if _, landed := w.landed[name]; !landed || w.doomed[name] && !w.wentBack {
				w.breaks("retained block %s is located in %s, which is not there or is being deleted", key, name)
			}
		}
	}
	if len(w.purged) > 0 && w.state().Erased() && !w.wentBack {
		w.checkErased(true)
	}
}

// checkErased may excuse a stray that landed after the purge, which only the next audit can find.
func (w *site) checkErased(butStrays bool) {
	w.seen.erased++
	rows := w.query(&wire.VaultQuery{Kind: wire.VaultQuery_OBJECTS}).Objects
	for _, found := range w.objects() {
		id := wire.ParseObjectID(found.Name)
		name, stray := vault.ObjectName(shardID, id), !slices.ContainsFunc(rows, func(o *wire.VaultObject) bool { return o.Id.EqualVT(id) })
		for _, key := range w.held[name] {
			if step, purged := w.purged[key]; purged && (!butStrays || !stray || w.landed[name] < step) {
				w.breaks("the vault is said to be rid of purged files, and %s has one", name)
			}
		}
	}
}

func (w *vaultWorld) await(what string, done func() bool) {
	for limit := w.step + 10*calmSteps; !done(); w.tick(w.checkSafety) {
		if w.step > limit {
			w.breaks("%s: %v", what, w.last().state())
		}
	}
}

// calm ends with the vault holding every retained block, and little else.
func (w *site) calm() {
	ask := &wire.VaultCommand{Vault: w.vault.ID(), Audit: &wire.VaultAudit{ReadAll: len(w.spoilt) > 0}}
	audit := w.apply(&wire.ShardCommand{Vault: ask}).State.Vault.NextAudit.Number
	w.setLocalFor(time.Duration(w.random.IntN(2)) * time.Second)
	w.await("the keeper never finishes", func() bool {
		page := w.query(&wire.VaultQuery{})
		s := page.State
		if w.step%100 == 0 && (s.Deleted < s.Retired || s.Points.GetDropNs() < s.Points.GetNewestNs()) {
			w.dropPoints()
		}
		return s.Points.GetDroppedNs() == s.Points.GetNewestNs() && page.Lag() == 0 && s.Audits >= audit && s.Erased() && s.ToEmpty+s.Damaged+s.Unread+s.QueuedBytes+s.RetiredBytes == 0 &&
			(s.LocalFor() == 0 && s.ColdBytes == 0 || s.LocalFor() != 0 && s.ColdBytes == s.Bytes)
	})
	live := uint64(0)
	for _, key := range w.retained() {
		at := w.locate(key)
		if len(at.Objects) == 0 {
			w.breaks("retained block %s never reaches the vault", key)
		} else if _, _, err := w.vault.Block(w.ctx, at.Objects[0].Id, key, at.Offset, at.Length); err != nil {
			w.breaks("retained block %s cannot be read: %v", key, err)
		}
		live += uint64(at.Length)
	}
	w.checkErased(false)
	w.checkLastPoint()
	var stored, records uint64
	for _, found := range w.objects() {
		stored += uint64(found.Size)
	}
	for _, o := range w.query(&wire.VaultQuery{Kind: wire.VaultQuery_OBJECTS}).Objects {
		records += uint64(o.RecordBytes)
	}
	if s := w.state(); stored != s.Bytes || uint64(len(w.objects())) != s.Objects || records > 2*live {
		w.breaks("the vault has %d bytes, %d of them live, and the shard says %v", stored, live, s)
	}
}
