package campaign

import (
	"math/rand/v2"
	"os"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/record"
	"vouch/internal/sim/faultmemory"
	"vouch/internal/wire"
)

// Faults in the client's own memory, between an application's write and the servers.

// flipInBuffer may strike the only copy on its way to the disk, so the save may be lost. It must not change.
func (r *round) flipInBuffer() error {
	r.check.fragile, r.check.soleCopyHarmed, r.mayQuarantine = true, true, true
	r.maybeOffline()
	flipWithin := func(chances int) {
		chance := 1 + r.random.IntN(chances)
		r.tell("a bit flips in a buffer, at chance %d", chance)
		r.memory.FlipAt(chance)
	}
	if r.random.IntN(8) == 0 {
		_ = r.stream(func(*writer) { flipWithin(8) }, func() {}) // The application may be told.
		r.answered, r.heldMustRead = nil, false
	} else {
		flipWithin(16)
		r.fsync = r.sometimes()
		_ = r.run(editPatterns[r.random.IntN(len(editPatterns))], r.anyFile())
	}
	if r.memory.Heal() {
		r.faults++
	}
	return nil
}

// flipInRecord changes what the page sums do not cover, just before an edit is closed.
func (r *round) flipInRecord() error {
	r.check.fragile, r.check.soleCopyHarmed, r.mayQuarantine = true, true, true
	r.fsync = false
	return r.run(pattern{"append whole pages", func(r *round, name string, old []byte) error {
		return r.save(name, os.O_RDWR, old, func(w *writer) {
			w.write(r.bytes(3*pageSize-len(old)%pageSize), len(old), false)
			r.client.eachLayout(func(layout *record.Layout) {
				r.faults++
				if page := layout.Size/pageSize - 1; r.sometimes() {
					r.tell("the last page is taken for unwritten")
					layout.Blocks[page/record.PagesPerBlock][page%record.PagesPerBlock*record.SlotSize] ^= byte(record.SideA)
				} else {
					layout.Size ^= pageSize
					r.tell("the size becomes %d", layout.Size)
				}
			})
		})
	}}, r.anyFile())
}

// flipInQueue changes ops while they wait. Every save must arrive as it was made.
func (r *round) flipInQueue() error {
	r.pileUp()
	r.client.eachQueued(func(queued *entry.Queued) {
		r.faults++
		queued.Op = queued.Op.CloneVT() // It shares parts with other records, which are another matter.
		r.tell("a bit flips in the %s of a queued op", flipInOp(r.random, queued.Op))
	})
	return nil
}

// flipOnTheWay changes a commit after the client has checked it.
func (r *round) flipOnTheWay() error {
	random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
	r.faults++
	r.servers.alterNext.Store(new(func(request *wire.CommitRequest) {
		if i := slices.IndexFunc(request.Blocks, func(b *wire.Block) bool { return len(b.Data) > 0 }); i >= 0 && random.IntN(2) == 0 {
			faultmemory.FlipBit(random, request.Blocks[i].Data)
			r.tell("a bit flips in a block or a patch on its way")
		} else {
			r.tell("a bit flips in the %s of an op on its way", flipInOp(random, request.Ops[0]))
		}
	}))
	defer r.servers.alterNext.Store(nil)
	r.mustWork(r.anyFile(), allPatterns)
	r.settleDown()
	return nil
}

func flipInOp(random *rand.Rand, op *wire.Op) (field string) {
	switch choice := random.IntN(4); {
	case choice == 0 && len(op.Content.GetHashes()) > 0:
		faultmemory.FlipBit(random, op.Content.Hashes)
		return "hashes"
	case choice == 1 && len(op.Content.GetHashes()) > 0:
		op.Content.Size ^= 1 << random.IntN(4)
		return "size"
	case choice == 2 && len(op.Parent) > 0:
		faultmemory.FlipBit(random, op.Parent)
		return "parent"
	}
	op.Place.Name[random.IntN(4)] ^= 1
	return "name"
}

func (c *vouchClient) eachQueued(visit func(*entry.Queued)) {
	core := faultmemory.In(c.core)
	defer core.At("mu").Lock()()
	for _, folder := range core.At("all").Elements() {
		for _, op := range folder.At("queue", "Ops").Elements() {
			visit(op.At("Queued").Value().(*entry.Queued))
		}
	}
}

func (c *vouchClient) eachLayout(visit func(*record.Layout)) {
	core := faultmemory.In(c.core)
	defer core.At("mu").Lock()()
	for _, node := range core.At("working").Elements() {
		draft := node.At("work", "draft", "v")
		unlockDraft, unlockJournal := draft.At("mu").Lock(), draft.At("store", "journal", "mu").Lock()
		visit(draft.At("state", "Current").Value().(*record.Layout))
		unlockJournal()
		unlockDraft()
	}
}

// The rescanner keeps neither.

func (*rescanner) eachQueued(func(*entry.Queued))  {}
func (*rescanner) eachLayout(func(*record.Layout)) {}
