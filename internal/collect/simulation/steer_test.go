//go:build !race

package simulation

import (
	"slices"
	"strings"
	"time"

	"vouch/internal/vault"
	"vouch/internal/wire"
)

// Chance brings some races once in thousands of seeds. So half the seeds also aim faults at the moments when a keeper,
// a reader or a restore has decided something, and has yet to act on it. They know nothing of any defence.

func (w *vaultWorld) steers(oneIn int) bool { return w.stormy && w.steered && w.oneIn(oneIn) }

// waitFor hurries the dropping of points meanwhile.
func (w *site) waitFor(done func() bool) {
	for tries := 0; tries < 30 && w.stormy && !done(); tries++ {
		w.dropPoints()
		w.sleep(200)
	}
}

// beforePut comes as a note or an object is about to be sent.
func (w *site) beforePut(name string) {
	switch kind, _, _ := strings.Cut(name, "/"); {
	case kind == "blocks" && w.goesBack && w.lately.keys != nil && w.steers(10):
		w.goBack(w.lately.clone(), w.latelyStep)
		for range 4 {
			w.save(w.files[w.random.IntN(len(w.files))])
		}
	case kind == "blocks" && w.steers(20):
		w.purgeOne(w.random.IntN(len(w.files)))
	case kind == "horizons" && w.restores && w.current.owner != "administrator" && w.steers(4):
		w.spawn("administrator", func() { w.restoreAt(w.state().Points.GetOldestNs()) })
		w.sleep(600)
	case kind == "owners" && w.steers(3):
		newest := w.state().Points.GetNewestNs()
		w.waitFor(func() bool { return w.state().Points.GetOldestNs() > newest })
	}
}

// beforeRead has a reader's object replaced, and deleted.
func (w *site) beforeRead(name string) {
	if id := wire.ParseObjectID(strings.TrimPrefix(name, "blocks/1/")); id != nil && w.steers(4) {
		w.ruin(id)
		w.waitFor(func() bool { return w.bucket.Bytes(name) == nil })
	}
}

// beforeQuery comes as a keeper asks which of the blocks that it has read are still to come back.
func (w *site) beforeQuery(q *wire.VaultQuery) {
	if q.Kind == wire.VaultQuery_COLD && len(q.Keys) > 0 && strings.HasPrefix(w.current.owner, "keeper") && w.steers(4) {
		for _, o := range w.locate(wire.ReadKey(q.Keys)).Objects {
			w.ruin(o.Id)
		}
	}
}

// beforeCommand comes as a keeper's is about to be sent.
func (w *site) beforeCommand(command *wire.VaultCommand) {
	moved := command.Move.GetObjects()
	switch {
	case len(command.Shelve) > 0:
		w.shelvings = append(w.shelvings, command)
	case len(moved) > 0 && w.state().LocalFor() == 0 && w.steers(2):
		w.setLocalFor(time.Second)
		w.sleep(1000)
		w.setLocalFor(0)
	}
	if command.Pass.GetWalked() != nil && w.steers(4) {
		for _, o := range w.locate(w.some()).Objects {
			w.ruin(o.Id)
		}
	}
}

// ruin has a reader find an object damaged, though its records are sound.
func (w *site) ruin(id *wire.ObjectID) {
	w.apply(&wire.ShardCommand{Vault: &wire.VaultCommand{Vault: w.vault.ID(), Damage: id}})
}

// afterSave delivers late copies of the commands that once shelved its block.
func (w *site) afterSave(key wire.BlockKey) {
	for _, command := range w.shelvings {
		if slices.ContainsFunc(command.Shelve, func(u *wire.VaultUpload) bool {
			return slices.Contains(wire.SplitKeys(u.Records.Keys), key) && w.doomed[vault.ObjectName(shardID, u.Id)]
		}) && w.steers(1) {
			w.apply(&wire.ShardCommand{Vault: command})
		}
	}
}
