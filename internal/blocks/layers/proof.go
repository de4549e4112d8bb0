package layers

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blockcodec"
	"vouch/internal/blocks/blockclient"
	"vouch/internal/wire"
)

// mostOffered keeps the lists of sources in one commit to 2 MiB. Its other blocks are stored whole.
const mostOffered = 4096

// Proof stores and confirms the blocks of one commit, and tells its shard in which form it found each.
// It lasts through the commit's tries. Blocks that come ahead of their commit have one that tells nobody.
type Proof struct {
	c      *Client
	folder uint64

	mu sync.Mutex
	// These two are of the present try.
	offered  forms              // Their sources are stamped.
	retained map[wire.Hash]bool // The shard has them in layers, and their sources are there.
	// What the shard has sent back is remembered. It has these in layers, though they have copies of their own.
	sound map[wire.Hash]bool // False if a source is lost.
}

// Prove returns a new Proof.
func (c *Client) Prove(folder uint64) *Proof { return &Proof{c: c, folder: folder} }

func (p *Proof) key(hash wire.Hash) wire.BlockKey { return wire.BlockKey{Folder: p.folder, Hash: hash} }

// note takes the blocks whose sources were found.
func (p *Proof) note(offered, retained forms, missing []wire.Hash) {
	if len(offered)+len(retained) == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.offered == nil {
		p.offered, p.retained = forms{}, map[wire.Hash]bool{}
	}
	maps.Copy(p.offered, offered)
	for hash := range retained {
		p.retained[hash] = true
	}
	for _, hash := range missing {
		delete(p.offered, hash)
		delete(p.retained, hash)
	}
}

// Shorten returns what has to be put for a block that was made from base: a layer, or itself.
// The sources beneath a layer are stamped with epoch, as the layer must be.
func (p *Proof) Shorten(ctx context.Context, epoch uint64, block, base blockclient.Block) blockclient.Block {
	key := p.key(block.Hash)
	if len(block.Data) < leastBlock {
		return block
	} else if len(base.Data) > 0 && !p.c.pending.try(key) && p.c.mayLayer(ctx, p.folder) {
		if l, layer := p.layer(ctx, epoch, block, base); l != nil && p.c.pending.add(p.folder, l) {
			p.note(forms{block.Hash: l}, nil, nil)
			return layer
		}
	}
	p.c.pending.remove(key)
	return block
}

// layer returns nil unless that pays, and all is well with the base.
func (p *Proof) layer(ctx context.Context, epoch uint64, block, base blockclient.Block) (_ *wire.Layered, layer blockclient.Block) {
	spans := changes(base.Data, block.Data)
	changed := lengthOf(spans)
	if !pays([]uint32{uint32(changed)}, len(base.Data), len(block.Data)) {
		return nil, layer
	}
	old := p.stamp(ctx, epoch, block.Hash, base)
	if old == nil || old.RestsOn(block.Hash) {
		return nil, layer
	}
	kept := keep(old.Lengths, changed)
	merged, err := getAll(ctx, p.folder, wire.SplitHashes(old.Sources)[kept:], p.c.GetAtHome)
	for _, data := range merged {
		d, malformed := decode(data)
		spans, err = append(spans, d.spans...), cmp.Or(err, malformed)
	}
	layer.Data = encode(block.Data, spans)
	layer.Hash = wire.Sum(layer.Data)
	l := &wire.Layered{
		Hash:    bytes.Clone(block.Hash[:]),
		Sources: slices.Concat(old.Sources[:kept*wire.HashSize], layer.Hash[:]), Lengths: append(slices.Clone(old.Lengths[:kept]), uint32(len(layer.Data))),
	}
	if err != nil || !pays(l.Lengths, len(base.Data), len(block.Data)) {
		return nil, layer
	}
	// No block server will check the block against its hash, so a bit that has flipped since it came is caught here or never.
	if made, err := apply(base.Data, layer.Data); err != nil || wire.Sum(made) != block.Hash {
		return nil, layer
	}
	return l, blockclient.Decoded(blockcodec.Encode(layer.Hash, layer.Data), layer.Data)
}

// stamp returns the sources of a base once they are stamped, or nil. It is nil too if the block that is being made is whole already.
// Remembered layers are not used beside a whole base without the shard's word, since a purge may have ended them.
func (p *Proof) stamp(ctx context.Context, epoch uint64, making wire.Hash, base blockclient.Block) *wire.Layered {
	l, whole := p.c.atHand(p.key(base.Hash)), &wire.Layered{Sources: base.Hash[:], Lengths: []uint32{uint32(len(base.Data))}}
	for asked := false; ; asked = true {
		missing, err := p.c.AtHome(ctx, p.folder, epoch, epoch, append(wire.SplitHashes(l.GetSources()), base.Hash, making))
		isWhole := !slices.Contains(missing, base.Hash)
		switch {
		case err != nil, !slices.Contains(missing, making):
			return nil
		case l != nil && !l.RestsOn(missing...) && (asked || !isWhole):
			return l
		case isWhole && (asked || l == nil):
			return whole
		case asked:
			return nil
		}
		found, _ := p.c.retained(ctx, shardPatience, p.folder, []wire.Hash{base.Hash})
		l = found[base.Hash]
	}
}

// find tries each block as it is pending, then as a whole one at its homes, then in the form that its shard gives.
// surely is the probe whose word is final, and stamps says whether it stamps.
func (p *Proof) find(ctx context.Context, hashes []wire.Hash, stamps bool, atHome, surely probe) ([]wire.Hash, error) {
	pending := p.c.pending.among(p.folder, hashes)
	doubted, err := pending.missing(hashes, atHome)
	if err != nil {
		return nil, err
	} else if stamps {
		p.note(pending, nil, doubted)
	}
	if len(doubted) == 0 {
		return nil, nil
	}
	retained, err := p.c.retained(ctx, shardTimeout, p.folder, doubted)
	if err != nil {
		return nil, err
	}
	var missing []wire.Hash
	if surely == nil { // What atHome said of whole blocks stands.
		doubted = slices.DeleteFunc(doubted, func(hash wire.Hash) bool {
			isWhole := retained[hash] == nil && pending[hash] == nil
			if isWhole {
				missing = append(missing, hash)
			}
			return isWhole
		})
		surely = atHome
	}
	lost, err := p.c.lost(p.folder, retained, doubted, surely)
	if err != nil {
		return nil, err
	}
	p.note(nil, retained, lost)
	var again []wire.Hash // One whose sources are lost may have been sent whole since, to stand-ins or past a pending one.
	lost = slices.DeleteFunc(lost, func(hash wire.Hash) bool {
		if retained[hash] != nil {
			again = append(again, hash)
		}
		return retained[hash] != nil
	})
	again, err = surely(again)
	return slices.Concat(missing, lost, again), err
}

// Present is as in blockclient.
func (p *Proof) Present(ctx context.Context, epoch uint64, hashes []wire.Hash) (missing []wire.Hash, _ error) {
	return p.find(ctx, hashes, true,
		func(some []wire.Hash) ([]wire.Hash, error) { return p.c.AtHome(ctx, p.folder, epoch, epoch, some) },
		func(some []wire.Hash) ([]wire.Hash, error) { return p.c.Present(ctx, p.folder, epoch, some) })
}

// Inherited is as in blockclient.
func (p *Proof) Inherited(ctx context.Context, epoch uint64, hashes []wire.Hash) (missing []wire.Hash, _ error) {
	return p.find(ctx, hashes, false,
		func(some []wire.Hash) ([]wire.Hash, error) { return p.c.AtHome(ctx, p.folder, 0, epoch, some) },
		func(some []wire.Hash) ([]wire.Hash, error) { return p.c.Inherited(ctx, p.folder, epoch, some) })
}

// Confirm is as in blockclient.
func (p *Proof) Confirm(ctx context.Context, epoch uint64, hashes []wire.Hash) (missing []wire.Hash, _ error) {
	return p.find(ctx, hashes, true, func(some []wire.Hash) ([]wire.Hash, error) { return p.c.Confirm(ctx, p.folder, epoch, some) }, nil)
}

// Secure is as in blockclient.
func (p *Proof) Secure(ctx context.Context, epoch uint64, hashes []wire.Hash) (lost []wire.Hash, _ error) {
	return p.find(ctx, hashes, true,
		func(some []wire.Hash) ([]wire.Hash, error) { return p.c.Confirm(ctx, p.folder, epoch, some) },
		func(some []wire.Hash) ([]wire.Hash, error) { return p.c.Secure(ctx, p.folder, epoch, some) })
}

// Asked hears that a device asks whether the servers have some blocks, which it does before each try at a commit.
func (p *Proof) Asked(ctx context.Context, epoch uint64, hashes []wire.Hash) error {
	return p.makeWhole(ctx, epoch, slices.DeleteFunc(slices.Clone(hashes), func(hash wire.Hash) bool { return !p.c.pending.try(p.key(hash)) }))
}

// makeWhole stores pending blocks whole. One that cannot be read is then missing.
func (p *Proof) makeWhole(ctx context.Context, epoch uint64, hashes []wire.Hash) error {
	const atOnce = 4
	var puts errgroup.Group
	puts.SetLimit(atOnce)
	for _, hash := range hashes {
		puts.Go(func() error {
			block, err := p.c.GetBlock(ctx, p.folder, hash)
			if err == nil {
				err = p.c.Put(ctx, p.folder, epoch, block)
			}
			if err == nil || errors.Is(err, blockclient.ErrNotFound) {
				p.c.pending.remove(p.key(hash))
			}
			return err
		})
	}
	return puts.Wait()
}

// Describe adds to a commit the forms of its blocks, all of which have been confirmed.
func (p *Proof) Describe(ctx context.Context, commit *wire.ShardCommit) error {
	if len(p.offered) > mostOffered {
		spare := slices.Collect(maps.Keys(p.offered))[mostOffered:]
		if err := p.makeWhole(ctx, commit.Epoch, spare); err != nil {
			return err
		}
		p.note(p.offered, nil, spare)
	}
	if len(p.offered)+len(p.retained)+len(p.sound) == 0 {
		return nil
	}
	unstamped := setOf(wire.SplitHashes(commit.Unstamped))
	for _, op := range commit.Ops { // The shard may have sent back the blocks of other commits too, which this one has not stamped.
		if len(p.sound) == 0 || op.Check() != nil {
			continue
		}
		for _, hash := range wire.SplitHashes(op.Content.GetHashes()) {
			if isSound, sentBack := p.sound[hash]; !sentBack || p.offered[hash] != nil || p.retained[hash] || unstamped[hash] {
				continue
			} else if isSound {
				unstamped[hash] = true
			} else {
				commit.Layered = append(commit.Layered, &wire.Layered{Hash: bytes.Clone(hash[:])})
			}
		}
	}
	for hash, l := range p.offered {
		unstamped[hash], commit.Layered = true, append(commit.Layered, l)
	}
	maps.Copy(unstamped, p.retained)
	commit.Unstamped = wire.JoinHashes(slices.Collect(maps.Keys(unstamped)))
	return nil
}

// Taken hears that the shard has the commit.
func (p *Proof) Taken() {
	for hash, l := range p.offered {
		p.c.known.Add(p.key(hash), l)
		p.c.pending.remove(p.key(hash))
	}
}

// SentBack readies the next try at a commit that was stamped with epoch.
// It reports whether the shard's reason is known. If not, some block that was unstamped is not retained.
func (p *Proof) SentBack(ctx context.Context, epoch uint64, reply *wire.ShardCommitReply) (explained bool, _ error) {
	offered := p.offered
	p.offered, p.retained = nil, nil
	if reply.Epoch > epoch {
		return true, nil
	} else if len(reply.Misformed) == 0 { // The shard may be of an earlier format.
		p.sound = nil
		return false, p.makeWhole(ctx, epoch, slices.Collect(maps.Keys(offered)))
	}
	var whole, layered []wire.Hash
	for hash := range setOf(wire.SplitHashes(reply.Misformed)) {
		if offered[hash] != nil {
			whole = append(whole, hash)
		} else {
			layered = append(layered, hash)
		}
	}
	lost, err := p.c.Missing(ctx, p.folder, layered, func(ctx context.Context, folder uint64, some []wire.Hash) ([]wire.Hash, error) {
		return p.c.Inherited(ctx, folder, epoch, some)
	})
	if err != nil {
		return true, err
	} else if p.sound == nil {
		p.sound = map[wire.Hash]bool{}
	}
	isLost := setOf(lost)
	for _, hash := range layered {
		p.sound[hash] = !isLost[hash]
	}
	return true, p.makeWhole(ctx, epoch, whole)
}
