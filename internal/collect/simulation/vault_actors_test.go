//go:build !race

package simulation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"vouch/internal/blocks/pack"
	"vouch/internal/meta/folder"
	"vouch/internal/vault/keeper"
	"vouch/internal/wire"
)

// Who acts in the vault's world: keepers, editors, readers, and the storm that picks among them.

// keep runs a keeper. All but the first only think now and then that the shard is theirs.
func (w *site) keep(n int) {
	w.spawn(fmt.Sprint("keeper", w.owner, n), func() {
		for k := (&keeper.Keeper{Config: w.config(), Shard: shardID}); n == 0 && w.owns() || w.stormy; {
			more, err := k.Step(w.ctx)
			if errors.Is(err, keeper.ErrFenced) {
				w.seen.fenced++
			}
			if n > 0 && w.oneIn(3) {
				w.sleep(3000)
			} else if !more {
				w.sleep(20)
			}
		}
	})
}

// save writes a file. Familiar blocks keep being dropped and saved again. A file's own go only with it.
func (w *site) save(file uint64) {
	id := wire.FolderID(shardID, uint32(1+file%2))
	op := &wire.Op{Id: binary.BigEndian.AppendUint64(make([]byte, 8), w.random.Uint64()), File: file, Place: &wire.Place{Directory: wire.RootDirectory, Name: fmt.Append(nil, file)}}
	if head := w.heads[file]; head != nil {
		op.Verb, op.Parent = wire.Op_WRITE, head.Id
	}
	own, data := w.oneIn(2), fmt.Append(nil, "familiar ", w.random.IntN(6))
	if own {
		data = fmt.Append(nil, "own ", w.random.Uint64())
	}
	key := wire.BlockKey{Folder: id, Hash: wire.Sum(data)}
	if w.content[key], op.Content = data, (&wire.Content{Size: uint64(len(data)), Hashes: key.Hash[:]}); own {
		w.had[file] = append(slices.Clip(w.had[file]), key)
	}
	delete(w.lost, key)
	commit, sources := &wire.ShardCommit{Folder: id, Device: "editor", Ops: []*wire.Op{op}, Epoch: 1 << 62}, append(w.beneath(file), key)
	w.describe(commit, sources)
	for _, commit := range w.apply(&wire.ShardCommand{Commits: []*wire.ShardCommit{commit}}).Commits {
		w.heads[file], w.sources[file] = commit.Revisions[0], sources
	}
	w.afterSave(key)
}

func (w *site) dropHistory(i int) {
	w.apply(&wire.ShardCommand{Usage: &wire.UsageCommand{Folder: wire.FolderID(shardID, uint32(1+i%2)), DropThrough: 1 << 60}})
}

func (w *site) purgeOne(i int) {
	file := w.files[i]
	w.files[i] = w.random.Uint64() | 16
	w.apply(&wire.ShardCommand{Purge: &wire.PurgeCommand{Folder: wire.FolderID(shardID, uint32(1+file%2)), Purge: &wire.Purge{File: file}}})
	for _, key := range w.had[file] {
		w.purged[key] = w.step
	}
	delete(w.heads, file)
	delete(w.sources, file)
	w.seen.purges++
}

// recall reads a block as if the servers had lost it. Meanwhile a purge may come, and a collection that finds no copy to erase.
func (w *site) recall(key wire.BlockKey) {
	if key.Folder == 0 {
		return
	}
	usage := func() *wire.Usage {
		reply, err := folder.Usage(w.keys, &wire.UsageRequest{Folders: []uint64{key.Folder}})
		w.must(err)
		return reply.Folders[0].Usage
	}
	reign, before, purgesAtStore, flickers, wasAway := w.reign, w.locate(key), uint64(0), w.flickers, w.away
	block, err := w.config().Recall(w.ctx, &wire.RecallRequest{Key: key.Append(nil), Purpose: wire.RecallRequest_Purpose(w.random.IntN(2))}, func(block pack.Block) {
		if w.stormy && w.oneIn(3) {
			w.sleep(1500)
		}
		w.store(block)
		if _, purged := w.purged[key]; purged {
			purgesAtStore = usage().Purges
		}
	})
	now := w.locate(key)
	switch {
	case err == nil && string(block.Data) != string(w.content[key]):
		w.breaks("a recall gave the wrong bytes")
	case reign != w.reign || !w.owns():
	case err == nil && purgesAtStore != 0 && usage().Purges == purgesAtStore:
		w.breaks("a recall has put a purged block back on a server, and no collection is due")
	case err == nil:
		w.seen.recalled++
	case errors.Is(err, keeper.ErrNoCopy) && w.content[key][0] == 'o' && len(before.Objects) > 0 && now.Retained && len(w.spoilt) == 0 && !w.wentBack && !wasAway && flickers == w.flickers:
		w.breaks("a block that the vault has was taken for lost")
	}
}

func (w *vaultWorld) spoil() {
	listed, err := w.bucket.List(w.ctx, []string{"blocks", "blocks", "meta", "points"}[w.random.IntN(4)], "", 1<<20)
	if w.must(err); len(listed) == 0 {
		return
	}
	pick := func() string { return listed[len(listed)-1-w.random.IntN(len(listed))/(1+w.random.IntN(4))].Name }
	name := pick()
	w.spoilt[name] = true
	w.seen.spoilt++
	switch raw := w.bucket.Bytes(name); w.random.IntN(4) {
	case 0:
		w.must(w.bucket.Delete(w.ctx, name))
	case 1:
		w.must(w.bucket.Put(w.ctx, name, raw[:len(raw)/2]))
	case 2:
		w.must(w.bucket.Put(w.ctx, name, w.bucket.Bytes(pick())))
	default:
		w.must(w.bucket.Put(w.ctx, name, append(raw, 1)[1:]))
	}
}

func (w *vaultWorld) storm() {
	w.stormy, w.mildness = true, []int{0, 3, 10}[w.random.IntN(3)]
	forgetful := 20 * w.random.IntN(2)
	w.sites[0].begin()
	earlier, earlierStep := w.sites[0].clone(), 0
	for ; w.step < vaultStormSteps; w.tick(w.checkSafety) {
		s := w.sites[w.random.IntN(len(w.sites))]
		switch s.live(); {
		case w.oneIn(4000):
			w.days += 4
		case w.away && w.oneIn(100), w.oneIn(5000):
			w.away, w.flickers = !w.away, w.flickers+1
		case w.oneIn(150):
			w.checkSomePoint()
		case w.spoils && w.oneIn(800):
			w.spoil()
		case w.restores && w.oneIn(2500):
			w.spawn("administrator", w.restore)
		case w.goesBack && w.oneIn(100*(1+forgetful)):
			earlier, earlierStep = s.clone(), w.step
		case w.goesBack && w.oneIn(500*(1+forgetful/4)):
			s.goBack(earlier.clone(), earlierStep)
			for range w.random.IntN(8) {
				s.save(s.files[0])
			}
		}
	}
	w.stormy, w.away = false, false
	clear(w.lost) // Devices supply them.
	for name := range w.spoilt {
		for _, s := range w.sites {
			s.supply(w.held[name]...)
		}
	}
}

func (w *site) begin() {
	w.rivals, w.files = w.random.IntN(3), slices.Sorted(maps.Keys(w.heads))
	for len(w.files) < 6 {
		w.files = append(w.files, w.random.Uint64()|16)
	}
	for n := range 1 + w.rivals {
		w.keep(n)
	}
	w.spawn("collector", w.shed)
}

func (w *site) some() (key wire.BlockKey) {
	if retained := w.retained(); len(retained) > 0 {
		key = retained[w.random.IntN(len(retained))]
	}
	return key
}

// live is one step of a cluster's life.
func (w *site) live() {
	switch i := w.random.IntN(len(w.files)); {
	case w.oneIn(60):
		w.save(w.files[i])
	case w.oneIn(200):
		w.decide()
	case w.oneIn(400):
		w.dropHistory(i)
	case w.oneIn(1500):
		w.purgeOne(i)
	case w.oneIn(1000):
		w.spawn("reader", w.tryOff)
	case w.oneIn(100):
		key := w.some()
		w.spawn("reader", func() { w.recall(key) })
	case w.oneIn(2000):
		w.lost[w.some()] = true
	case w.oneIn(1300):
		w.kill(func(owner string) bool { return owner == fmt.Sprint("keeper", w.owner, i%(1+w.rivals)) })
		w.keep(i % (1 + w.rivals))
	case w.oneIn(3000):
		w.reopen()
	case w.oneIn(250):
		w.dropPoints()
	case w.oneIn(1200):
		w.setLocalFor([]time.Duration{0, time.Second, time.Minute}[w.random.IntN(3)])
	case w.oneIn(2000) && w.state().GetColdObjects() > 0:
		w.apply(&wire.ShardCommand{Vault: &wire.VaultCommand{Attach: new("")}})
	}
}
