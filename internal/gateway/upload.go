package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blockcodec"
	"vouch/internal/blocks/blockclient"
	"vouch/internal/blocks/layers"
	"vouch/internal/gateway/cache"
	"vouch/internal/gateway/window"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// parallelStores bounds the memory that one request's patches and compressed blocks can expand to.
const parallelStores = 4

func (s *Server) missing(ctx context.Context, c *session, request *wire.MissingRequest) (*wire.MissingReply, error) {
	if len(request.Hashes) != len(request.Lengths)*wire.HashSize || len(request.Later) != len(request.LaterLengths)*wire.HashSize {
		return nil, rpc.Errorf(rpc.Invalid, "each block needs a length, and a hash of %d bytes", wire.HashSize)
	}
	folder, hashes, lengths := request.Folder, wire.SplitHashes(request.Hashes), request.Lengths
	sh, err := s.servingShard(folder)
	if err != nil {
		return nil, err
	}
	refusal := s.admitBlocks(ctx, folder, slices.Concat(hashes, wire.SplitHashes(request.Later)), slices.Concat(lengths, request.LaterLengths), request.ForSave)
	if refusal != nil && !errors.Is(refusal, blockclient.ErrInReserve) { // The reserve stops only what is missing.
		return nil, refusal
	}
	var e evidence
	job := &storing{folder: folder, epoch: sh.epoch.Load(), proof: s.blocks.Prove(folder), lengths: make(map[wire.Hash]int, len(hashes))}
	if err := job.proof.Asked(ctx, job.epoch, hashes); err != nil {
		return nil, err
	}
	for i, hash := range hashes {
		job.lengths[hash] = int(lengths[i])
		e.addStored(hash, s.receipts.has(folder, c.device, hash))
	}
	s.receipts.give(folder, c.device, e.receipted) // They last for as long as the device keeps asking.
	found, err := s.confirm(ctx, c.device, job, e)
	if err != nil {
		return nil, err
	}
	if len(found.missing) > 0 && refusal != nil {
		return nil, refusal
	}
	if len(found.unread) > 0 {
		return nil, overloaded(retryPause, "the block servers have %d more of the file's blocks to read again", len(found.unread))
	}
	return &wire.MissingReply{Hashes: wire.JoinHashes(found.missing)}, nil
}

func (s *Server) keep(ctx context.Context, _ *session, request *wire.KeepRequest) (*wire.Empty, error) {
	if len(request.Hashes)%wire.HashSize != 0 || len(request.Hashes) > wire.MaxBlockBatch*wire.HashSize {
		return nil, rpc.Errorf(rpc.Invalid, "want at most %d hashes of %d bytes, not %d bytes", wire.MaxBlockBatch, wire.HashSize, len(request.Hashes))
	}
	return &wire.Empty{}, s.blocks.Keep(ctx, request.Folder, wire.SplitHashes(request.Hashes))
}

func (s *Server) put(ctx context.Context, c *session, request *wire.PutBlockRequest) (*wire.Empty, error) {
	folder := request.Folder
	if err := checkBlocks(request.Blocks); err != nil {
		return nil, err
	}
	sh, err := s.servingShard(folder)
	if err != nil {
		return nil, err
	}
	lengths := map[wire.Hash]int{}
	baseless, err := s.store(ctx, &storing{folder: folder, epoch: sh.epoch.Load(), lengths: lengths, ahead: true}, request.Blocks)
	if err != nil {
		return nil, err
	}
	if len(baseless) > 0 {
		return nil, rpc.Errorf(rpc.NotFound, "the base of the patch for block %s is gone: send it whole", baseless[0])
	}
	s.relayPut(folder, request.Blocks)
	hashes := hashesOf(request.Blocks)
	s.receipts.give(folder, c.device, hashes)
	// A small file goes inline with its update, so fetching it early would send it twice.
	if request.Upload != 0 && len(hashes) == 1 && (request.Index > 0 || lengths[hashes[0]] > wire.MaxInlineBlockBytes) {
		s.announce(&wire.Incoming{
			Folder: folder, Upload: request.Upload, Index: request.Index,
			Hash: hashes[0][:], Size: uint32(lengths[hashes[0]]), Device: c.device.peer.Name, Compressed: request.Blocks[0].Compressed,
		})
	}
	return &wire.Empty{}, nil
}

var errHashSize = rpc.Errorf(rpc.Invalid, "a hash must be %d bytes", wire.HashSize)

func checkBlocks(blocks []*wire.Block) error {
	if len(blocks) > wire.MaxBlockBatch {
		return rpc.Errorf(rpc.Invalid, "%d blocks are over the limit of %d in a request", len(blocks), wire.MaxBlockBatch)
	}
	for _, block := range blocks {
		if err := blockcodec.Check(block); err != nil {
			return rpc.Errorf(rpc.Invalid, "%v", err)
		}
	}
	return nil
}

// storing is one request's blocks on their way to the block servers.
type storing struct {
	server        *Server
	folder, epoch uint64
	proof         *layers.Proof              // If nil, blocks are stored whole, since other gateways may be asked for them before their commit.
	base          blockclient.Block          // What a splice is a patch to, if anything.
	spliced       bool                       // Members probably have their bytes too, so they go with no update.
	ahead         bool                       // Of a commit.
	again         bool                       // They have been stored under an earlier epoch.
	checked       func(baseless []wire.Hash) // If set, hears once all the blocks have been checked, before the last are stored.

	mu        sync.Mutex
	lengths   map[wire.Hash]int
	baseless  []wire.Hash
	unchecked int
}

func (s *Server) storeInTurn(ctx context.Context, job *storing, blocks []*wire.Block) (baseless []wire.Hash, err error) {
	if len(blocks) == 0 {
		return nil, nil
	}
	bytes := max(wire.DataBytes(blocks...), leastStore)
	place, err := awaitTurn(ctx, s, "line", s.load.stores, job.folder, window.Work{Bytes: bytes})
	if err != nil {
		return nil, err
	}
	defer place.Deliver(bytes)
	entered := time.Now()
	defer func() { s.metrics.waited("store", time.Since(entered)) }()
	return s.store(ctx, job, blocks)
}

// store checks blocks and makes them durable. A block must have the length
// that job.lengths gives it, if any; otherwise its length is noted there. It
// returns the patched blocks whose base cannot be had.
func (s *Server) store(ctx context.Context, job *storing, blocks []*wire.Block) ([]wire.Hash, error) {
	job.server, job.unchecked = s, len(blocks)
	for len(blocks) > 0 {
		n := independent(blocks)
		if err := job.storeTogether(ctx, blocks[:n]); err != nil {
			return nil, err
		}
		blocks = blocks[n:]
	}
	return job.baseless, nil
}

// independent counts the blocks before the first that is a patch to one of them.
func independent(blocks []*wire.Block) int {
	for i, block := range blocks {
		if block.Patch != nil && blockcodec.Find(blocks[:i], wire.Hash(block.Patch.Base)) != nil {
			return i
		}
	}
	return len(blocks)
}

func (job *storing) storeTogether(ctx context.Context, blocks []*wire.Block) error {
	batches := batchBlocks(blocks, job.lengths)
	if len(batches) == 1 {
		return job.storeBatch(ctx, batches[0])
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelStores)
	for _, batch := range batches {
		group.Go(func() error { return job.storeBatch(ctx, batch) })
	}
	return group.Wait()
}

// batchBlocks cuts blocks into runs that expand to about one full block.
func batchBlocks(blocks []*wire.Block, lengths map[wire.Hash]int) (batches [][]*wire.Block) {
	start, bytes := 0, 0
	for i, block := range blocks {
		length, known := lengths[wire.Hash(block.Hash)]
		if !known {
			length = blockcodec.LengthBound(block)
		}
		if bytes += length; bytes >= wire.BlockSize || i == len(blocks)-1 {
			batches, start, bytes = append(batches, blocks[start:i+1]), i+1, 0
		}
	}
	return batches
}

func (job *storing) storeBatch(ctx context.Context, blocks []*wire.Block) error {
	s, bytes := job.server, 0
	var plain []blockclient.Block
	for _, block := range blocks {
		data, base, err := job.decode(ctx, block)
		if err != nil {
			return err
		}
		if data == nil {
			continue
		}
		key := cache.Key{Folder: job.folder, Hash: wire.Hash(block.Hash)}
		s.looks.Note(key.Hash, data)
		stored := blockclient.Decoded(block, data)
		if job.proof != nil {
			stored = job.proof.Shorten(ctx, job.epoch, stored, base)
		}
		plain, bytes = append(plain, stored), bytes+len(stored.Data)
		if len(block.Data) <= wire.MaxInlineBlockBytes && !job.spliced {
			if len(block.Data) < rpc.RequestBytes(ctx)*3/4 {
				block = block.CloneVT() // Or the cache would keep much more of the request alive than it counts.
			}
			s.cache.AddInline(job.folder, block)
		} else if block.Patch == nil {
			s.cache.Add(key, block, s.countMembers(job.folder))
		}
	}
	job.mu.Lock()
	job.unchecked -= len(blocks)
	last := job.unchecked == 0
	job.mu.Unlock()
	if last && job.checked != nil {
		job.checked(job.baseless)
	}
	s.metrics.storedBytes.Add(float64(bytes))
	return job.putBlocks(ctx, plain)
}

// decode returns nil for a patch that the device has to replace with the whole block.
func (job *storing) decode(ctx context.Context, block *wire.Block) (data []byte, base blockclient.Block, err error) {
	hash := wire.Hash(block.Hash)
	if base = job.base; block.Patch != nil {
		base.Hash = wire.Hash(block.Patch.Base)
		base.Data, err = job.server.readPlain(ctx, job.folder, base.Hash)
	}
	if err == nil {
		if data, err = blockcodec.Decode(block, base.Data); err != nil {
			return nil, base, rpc.Errorf(rpc.Corrupt, "%v", err)
		}
	}
	job.mu.Lock()
	defer job.mu.Unlock()
	want, known := job.lengths[hash]
	switch {
	case err != nil:
		job.baseless = append(job.baseless, hash)
		return nil, base, nil
	case len(data) == 0, known && len(data) != want:
		return nil, base, rpc.Errorf(rpc.Invalid, "block %s has %d bytes, which does not fit its file's size", hash, len(data))
	}
	job.lengths[hash] = len(data)
	return data, base, nil
}
