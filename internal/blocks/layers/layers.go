// Package layers keeps a block that was changed a little as the block before, and the change.
//
// A layered block has a base and up to ten layers. These are its sources, and are ordinary blocks. The layered
// block is on no server: its folder's shard lists its sources, and retains them for as long as a revision names it.
// Revisions, devices and block servers know nothing of this. journal/layers.md has the reasons.
package layers

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/blocktree"
	"vouch/internal/wire"
)

const (
	// knownBlocks is how many lists of sources are remembered. One is never wrong, though its sources may have been collected.
	knownBlocks = 1 << 15
	// shardPatience is how long a block that may be whole waits to hear that it is not, before all servers are searched.
	shardPatience = 500 * time.Millisecond
	shardTimeout  = 10 * time.Second
	// partPatience is how long a part may take before the shard is asked too, since a server may be silent.
	partPatience = 100 * time.Millisecond
	// Whoever asks for one part of a layered block soon asks for the next. So many are kept whole, for so long.
	cutBlocks, cutTime = 16, 10 * time.Second
)

// Shards is the part of metaclient.Client that is used here.
type Shards interface {
	Layered(context.Context, *wire.LayeredRequest) (*wire.LayeredReply, error)
	Epoch(ctx context.Context, shard uint32) (uint64, error)
	Commit(context.Context, *wire.ShardCommit) (*wire.ShardCommitReply, error)
}

// Client is a blockclient.Client that reads and finds blocks in either form.
// The calls that stamp still know only stored blocks, since a commit has to say which it found: see Proof.
type Client struct {
	*blockclient.Client
	// ReadEverywhere reports whether every gateway can read a layered block. If it is nil, none is made.
	ReadEverywhere func(context.Context) bool

	shards  Shards
	known   *lru.Cache[wire.BlockKey, *wire.Layered]
	broken  *lru.Cache[wire.BlockKey, struct{}] // Layered blocks of which a source was found lost.
	cut     *lru.Cache[wire.BlockKey, *blocktree.Partial]
	pending pending
	gates   gates
}

// New returns a Client.
func New(blocks *blockclient.Client, shards Shards) *Client {
	known, _ := lru.New[wire.BlockKey, *wire.Layered](knownBlocks) // Fails only on a size below one.
	broken, _ := lru.New[wire.BlockKey, struct{}](knownBlocks)
	cut, _ := lru.New[wire.BlockKey, *blocktree.Partial](cutBlocks)
	return &Client{Client: blocks, shards: shards, known: known, broken: broken, cut: cut}
}

// forms has the sources of those of some blocks that are layered.
type forms map[wire.Hash]*wire.Layered

// storedAs returns what the block servers keep of some blocks.
func (f forms) storedAs(hashes ...wire.Hash) (stored []wire.Hash) {
	seen := make(map[wire.Hash]bool, len(hashes))
	for _, hash := range hashes {
		sources := []wire.Hash{hash}
		if l := f[hash]; l != nil {
			sources = wire.SplitHashes(l.Sources)
		}
		for _, source := range sources {
			if !seen[source] {
				stored, seen[source] = append(stored, source), true
			}
		}
	}
	return stored
}

// probe is a call of blockclient.Client, for one folder.
type probe func(hashes []wire.Hash) (missing []wire.Hash, _ error)

// missing returns those of some blocks of which a probe misses anything.
func (f forms) missing(hashes []wire.Hash, ask probe) ([]wire.Hash, error) {
	absent, err := ask(f.storedAs(hashes...))
	if err != nil || len(absent) == 0 {
		return nil, err
	}
	isAbsent := setOf(absent)
	return slices.DeleteFunc(slices.Clone(hashes), func(hash wire.Hash) bool {
		return !slices.ContainsFunc(f.storedAs(hash), func(source wire.Hash) bool { return isAbsent[source] })
	}), nil
}

func setOf(hashes []wire.Hash) map[wire.Hash]bool {
	set := make(map[wire.Hash]bool, len(hashes))
	for _, hash := range hashes {
		set[hash] = true
	}
	return set
}

// retained asks a folder's shard.
func (c *Client) retained(ctx context.Context, patience time.Duration, folder uint64, hashes []wire.Hash) (forms, error) {
	found := forms{}
	for some := range slices.Chunk(hashes, wire.MaxBlockBatch) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		reply, err := c.shards.Layered(ctx, &wire.LayeredRequest{Folder: folder, Hashes: wire.JoinHashes(some)})
		if cancel(); err != nil {
			return nil, fmt.Errorf("%w: %w", blockclient.ErrUnavailable, err)
		}
		for _, l := range reply.Blocks {
			found[wire.Hash(l.Hash)] = l
			c.known.Add(wire.BlockKey{Folder: folder, Hash: wire.Hash(l.Hash)}, l)
		}
	}
	return found, nil
}

// atHand returns a block's sources if it is pending here, or was layered when last seen.
func (c *Client) atHand(key wire.BlockKey) *wire.Layered {
	if l := c.pending.get(key); l != nil {
		return l
	}
	l, _ := c.known.Get(key)
	return l
}

// Get is as in blockclient.
func (c *Client) Get(ctx context.Context, folder uint64, hash wire.Hash) ([]byte, error) {
	block, err := c.GetBlock(ctx, folder, hash)
	return block.Data, err
}

// GetBlock is as in blockclient. A whole block that its homes have costs nothing more, and needs no shard.
func (c *Client) GetBlock(ctx context.Context, folder uint64, hash wire.Hash) (blockclient.Block, error) {
	key := wire.BlockKey{Folder: folder, Hash: hash}
	if l := c.atHand(key); l != nil {
		if block, err := c.assemble(ctx, folder, l, c.GetAtHome); err == nil {
			return block, nil
		}
		c.known.Remove(key)
	}
	if block, err := c.GetAtHome(ctx, folder, hash); err == nil || ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded) {
		return block, err
	}
	found, unanswered := c.retained(ctx, shardPatience, folder, []wire.Hash{hash})
	if found[hash] == nil {
		block, err := c.Client.GetBlock(ctx, folder, hash)
		if err == nil || unanswered == nil {
			return block, err
		} else if found, unanswered = c.retained(ctx, shardTimeout, folder, []wire.Hash{hash}); unanswered != nil {
			return block, unanswered
		} else if found[hash] == nil {
			return block, err
		}
	}
	return c.assemble(ctx, folder, found[hash], c.Client.GetBlock)
}

type getter func(ctx context.Context, folder uint64, hash wire.Hash) (blockclient.Block, error)

func getAll(ctx context.Context, folder uint64, hashes []wire.Hash, get getter) ([][]byte, error) {
	all := make([][]byte, len(hashes))
	reads, ctx := errgroup.WithContext(ctx)
	for i, hash := range hashes {
		reads.Go(func() error {
			block, err := get(ctx, folder, hash)
			all[i] = block.Data
			return err
		})
	}
	return all, reads.Wait()
}

func (c *Client) assemble(ctx context.Context, folder uint64, l *wire.Layered, get getter) (blockclient.Block, error) {
	sources, err := getAll(ctx, folder, wire.SplitHashes(l.Sources), get)
	if err != nil {
		return blockclient.Block{}, err
	}
	data, err := apply(sources[0], sources[1:]...)
	if err != nil || wire.Sum(data) != wire.Hash(l.Hash) {
		return blockclient.Block{}, fmt.Errorf("the layers of block %x do not make it: %w", l.Hash, blockclient.ErrNotFound)
	}
	return blockclient.Block{Hash: wire.Hash(l.Hash), Data: data}, nil
}

// GetPart is as in blockclient. No block server can prove a part of a layered block, so all of that is read here.
func (c *Client) GetPart(ctx context.Context, request *wire.PartRequest) (*wire.Part, error) {
	if err := blocktree.CheckRequest(request); err != nil {
		return nil, err
	}
	key := wire.BlockKey{Folder: request.Folder, Hash: wire.Hash(request.Hash)}
	if c.atHand(key) == nil {
		stored, isLayered := context.WithCancel(ctx)
		defer isLayered()
		ask := sync.OnceFunc(func() {
			if found, _ := c.retained(ctx, shardPatience, key.Folder, []wire.Hash{key.Hash}); len(found) > 0 {
				isLayered()
			}
		})
		defer time.AfterFunc(partPatience, ask).Stop()
		part, err := c.Client.GetPart(stored, request)
		if err == nil {
			return part, nil
		} else if ask(); stored.Err() == nil {
			return nil, err
		}
	}
	block, isKept := c.cut.Get(key)
	if !isKept {
		data, _ := c.Get(ctx, key.Folder, key.Hash) // A failure gives no part.
		if block = blocktree.Whole(key.Hash, data); block != nil {
			c.cut.Add(key, block)
			time.AfterFunc(cutTime, func() { c.cut.Remove(key) })
		}
	}
	part := block.Part(&wire.Range{Offset: request.Offset, Length: request.Length})
	if blocktree.Verify(request, part) != nil {
		return nil, fmt.Errorf("block %s gives no such part: %w", key.Hash, blockclient.ErrNotFound)
	}
	part.Data = slices.Clone(part.Data)
	return part, nil
}

// Missing returns those of some blocks that a probe misses in the form in which they are retained. The probe must stamp nothing.
func (c *Client) Missing(ctx context.Context, folder uint64, hashes []wire.Hash, ask func(context.Context, uint64, []wire.Hash) ([]wire.Hash, error)) ([]wire.Hash, error) {
	found, err := c.retained(ctx, shardTimeout, folder, hashes)
	if err != nil {
		return nil, err
	}
	return c.lost(folder, found, hashes, func(stored []wire.Hash) ([]wire.Hash, error) { return ask(ctx, folder, stored) })
}

// lost is forms.missing for a probe whose word is final.
func (c *Client) lost(folder uint64, retained forms, hashes []wire.Hash, ask probe) ([]wire.Hash, error) {
	missing, err := retained.missing(hashes, ask)
	for _, hash := range missing {
		if retained[hash] != nil {
			c.broken.Add(wire.BlockKey{Folder: folder, Hash: hash}, struct{}{})
		}
	}
	return missing, err
}

// Put is as in blockclient. A block that is sent again because a source is lost stays whole, or its copies would be collected.
func (c *Client) Put(ctx context.Context, folder, epoch uint64, blocks ...blockclient.Block) error {
	err := c.Client.Put(ctx, folder, epoch, blocks...)
	for _, block := range blocks {
		if err == nil && c.broken.Contains(wire.BlockKey{Folder: folder, Hash: block.Hash}) {
			err = c.Flatten(ctx, folder, block)
		}
	}
	return err
}

// Keep is as in blockclient, and keeps the layers of pending blocks.
func (c *Client) Keep(ctx context.Context, folder uint64, hashes []wire.Hash) error {
	return c.Client.Keep(ctx, folder, c.pending.among(folder, hashes).storedAs(hashes...))
}

// Each visits a folder's layered blocks. If sources are given, it visits only those that rest on one, and that a file may have now.
func (c *Client) Each(ctx context.Context, folder uint64, sources []wire.Hash, visit func(*wire.Layered) error) error {
	for after := []byte{}; ; {
		page, err := c.shards.Layered(ctx, &wire.LayeredRequest{Folder: folder, After: after, HeldOn: wire.JoinHashes(sources)})
		for _, l := range page.GetBlocks() {
			if err := visit(l); err != nil {
				return err
			}
		}
		if after = page.GetNext(); len(after) == 0 {
			return err
		}
	}
}

// Flatten stores a block whole, and has its shard let go of its sources if it was layered.
func (c *Client) Flatten(ctx context.Context, folder uint64, block blockclient.Block) error {
	for {
		epoch, err := c.shards.Epoch(ctx, wire.ShardOf(folder))
		if err == nil {
			err = c.Client.Put(ctx, folder, epoch, block)
		}
		if err != nil {
			return err
		}
		reply, err := c.shards.Commit(ctx, &wire.ShardCommit{Folder: folder, Epoch: epoch, Layered: []*wire.Layered{{Hash: block.Hash[:]}}})
		if key := (wire.BlockKey{Folder: folder, Hash: block.Hash}); err != nil {
			return err
		} else if !reply.Reconfirm {
			c.known.Remove(key)
			c.broken.Remove(key)
			return nil
		}
	}
}

// Marks returns, for each of some blocks, a stored one that was kept for its sake: its last layer, or itself.
func (c *Client) Marks(ctx context.Context, folder uint64, hashes []wire.Hash) ([]wire.Hash, error) {
	found, err := c.retained(ctx, shardTimeout, folder, hashes)
	marks := slices.Clone(hashes)
	for i, hash := range hashes {
		if l := found[hash]; l != nil {
			marks[i] = l.Source(len(l.Lengths) - 1)
		}
	}
	return marks, err
}

// StoredAs returns the set of blocks that the servers keep for some.
func (c *Client) StoredAs(ctx context.Context, folder uint64, hashes []wire.Hash) (map[wire.Hash]bool, error) {
	found, err := c.retained(ctx, shardTimeout, folder, hashes)
	return setOf(found.storedAs(hashes...)), err
}
