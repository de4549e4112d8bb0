package campaign

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"vouch/internal/blockcodec"
	"vouch/internal/gateway/series/seriestest"
	"vouch/internal/meta/folder"
	"vouch/internal/wire"
)

const (
	folderID   = 1
	folderName = "shared"
	deviceName = "sick"
	peerName   = "healthy"
)

var errNoBlock = errors.New("the servers do not have that block")

// servers stands in for the cluster: the real folder state machine, and blocks
// that never fail. Like the real one, it takes any content whose hashes match.
type servers struct {
	shard *folder.Memory
	order *seriestest.Gateway // Of the sick device's commits.
	// alterNext, if set, is done to the next commit before it is looked at.
	alterNext atomic.Pointer[func(*wire.CommitRequest)]
	// lastFetches, if set, counts down to one with each fetch. Then no more are answered.
	lastFetches atomic.Int32
	patched     atomic.Int32 // Fetches that were answered with a patch.

	mu      sync.Mutex
	random  *rand.Rand
	blocks  map[wire.Hash][]byte
	patches map[wire.Hash]*wire.Block // What goes inline with an update.
	log     []published
	heads   map[uint64]*wire.Revision
	fetched map[wire.Hash]bool
	changed chan struct{} // Closed and replaced at each commit.
}

// published is a revision as the other devices see it.
type published struct {
	*wire.Revision
	path  string
	data  []byte
	wrote bool // It changed the file's bytes, or created it.
}

func newServers(seed uint64) *servers {
	return &servers{
		shard: folder.NewMemory(), order: seriestest.New(rand.NewPCG(seed, 2)),
		random: rand.New(rand.NewPCG(seed, 1)), changed: make(chan struct{}),
		blocks: map[wire.Hash][]byte{}, patches: map[wire.Hash]*wire.Block{},
		heads: map[uint64]*wire.Revision{}, fetched: map[wire.Hash]bool{},
	}
}

func (s *servers) put(block *wire.Block) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	var base []byte
	if block.Patch != nil {
		if base = s.blocks[wire.Hash(block.Patch.Base)]; base == nil {
			return errNoBlock
		}
	}
	data, err := blockcodec.Decode(block, base)
	if err == nil {
		s.blocks[wire.Hash(block.Hash)] = slices.Clone(data)
	}
	return err
}

func (s *servers) has(hash wire.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.blocks[hash] != nil
}

func (s *servers) get(hash wire.Hash) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.blocks[hash] == nil {
		return nil, errNoBlock
	}
	s.fetched[hash] = true
	return slices.Clone(s.blocks[hash]), nil
}

// asSent returns a block as a patch if one was asked for and pays, as a gateway does.
func (s *servers) asSent(request *wire.GetBlockRequest, data []byte) *wire.Block {
	s.mu.Lock()
	defer s.mu.Unlock()
	if request.Base != nil {
		if ranges, changed := blockcodec.Diff(s.blocks[wire.Hash(request.Base)], data); blockcodec.PatchPays(changed, len(data)) {
			s.patched.Add(1)
			return blockcodec.EncodePatch(wire.Hash(request.Hash), data, wire.Hash(request.Base), ranges)
		}
	}
	return &wire.Block{Hash: request.Hash, Data: data}
}

func (s *servers) answersFetch() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	left := s.lastFetches.Load()
	if left > 1 {
		s.lastFetches.Add(-1)
	}
	return left != 1
}

// takeFetched counts the distinct blocks fetched since the last call.
func (s *servers) takeFetched() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer clear(s.fetched)
	return len(s.fetched)
}

func (s *servers) commit(device string, request *wire.CommitRequest) *wire.CommitReply {
	if alter := s.alterNext.Swap(nil); alter != nil {
		(*alter)(request)
	}
	if slices.ContainsFunc(request.Ops, (*wire.Op).Altered) {
		return nil // As a gateway does.
	}
	for _, block := range request.Blocks {
		if err := s.put(block); err != nil && !errors.Is(err, errNoBlock) { // That one is reported missing below.
			return nil // A gateway refuses the whole commit.
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	reply := &wire.CommitReply{}
	for _, op := range request.Ops {
		for _, hash := range wire.SplitHashes(op.Content.GetHashes()) {
			if s.blocks[hash] == nil {
				reply.Missing = append(reply.Missing, hash[:]...)
			}
		}
	}
	if reply.Missing != nil {
		return reply
	}
	var added []*wire.Revision
	reply.Outcomes, added = s.shard.Commit(folderID, device, request.Ops...)
	for _, revision := range added {
		wrote := revision.Content != nil && !revision.Content.EqualVT(s.heads[revision.File].GetContent())
		s.heads[revision.File] = revision
		s.log = append(s.log, published{revision, s.pathOf(revision), s.bytesOf(revision.Content), wrote})
	}
	close(s.changed)
	s.changed = make(chan struct{})
	return reply
}

func (s *servers) pathOf(revision *wire.Revision) string {
	if revision == nil {
		return ""
	}
	return path.Join(s.pathOf(s.heads[revision.Place.Directory]), string(revision.Place.Name))
}

func (s *servers) bytesOf(content *wire.Content) []byte {
	data := make([]byte, 0, content.GetSize())
	for _, hash := range wire.SplitHashes(content.GetHashes()) {
		data = append(data, s.blocks[hash]...)
	}
	return data
}

// since returns the log from its nth revision.
func (s *servers) since(n int) []published {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.log[n:]
}

// files returns the newest revision of each living file, by path.
func (s *servers) files() map[string]published {
	s.mu.Lock()
	defer s.mu.Unlock()
	alive := map[string]published{}
	for _, p := range s.log {
		if s.heads[p.File] == p.Revision && !p.Deleted && p.Kind == wire.Kind_FILE {
			alive[s.pathOf(p.Revision)] = p
		}
	}
	return alive
}

// next returns the update after a cursor, and a channel that closes when there may be another.
func (s *servers) next(after *wire.Cursor) (*wire.Update, <-chan struct{}, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	reply, err := folder.Log(s.shard.View(), &wire.LogRequest{Folder: folderID, After: after})
	if err != nil {
		return nil, nil, err
	}
	update := &wire.Update{Folder: folderID, After: after, Revisions: reply.Revisions, NeedsSnapshot: reply.NeedsSnapshot}
	for _, revision := range reply.Revisions {
		for _, hash := range wire.SplitHashes(revision.Content.GetHashes()) {
			if patch := s.patches[hash]; patch != nil {
				update.Blocks = append(update.Blocks, patch.CloneVT())
			}
		}
	}
	return update, s.changed, nil
}

// opFor drafts the op that saves or, with nil data, deletes a file whose last revision is taken to be old, if any.
func (s *servers) opFor(old published, name string, data []byte) *wire.Op {
	s.mu.Lock()
	defer s.mu.Unlock()
	op := &wire.Op{
		Id: fmt.Appendf(nil, "%016x", s.random.Uint64()), File: s.random.Uint64() | 2,
		Place:      &wire.Place{Directory: wire.RootDirectory, Name: []byte(path.Base(name))},
		Attributes: &wire.Attributes{Mode: 0o644, MtimeNs: 1},
	}
	for id, head := range s.heads {
		if head.Kind == wire.Kind_DIRECTORY && !head.Deleted && s.pathOf(head) == path.Dir(name) {
			op.Place.Directory = id
		}
	}
	if old.Revision != nil {
		op.Verb, op.File, op.Parent = wire.Op_WRITE, old.File, old.Id
	}
	if data == nil {
		op.Verb = wire.Op_DELETE
		return op
	}
	op.Content = &wire.Content{Size: uint64(len(data))}
	for block := range slices.Chunk(data, wire.BlockSize) {
		hash := wire.Sum(block)
		op.Content.Hashes, s.blocks[hash] = append(op.Content.Hashes, hash[:]...), block
	}
	return op
}

// save is a save on a device that has seen everything.
func (s *servers) save(device, name string, data []byte) {
	s.saveOn(device, s.files()[name], name, data)
}

// saveOn is a save on a device that last saw old. Small changes ride with the update.
func (s *servers) saveOn(device string, old published, name string, data []byte) {
	op := s.opFor(old, name, data)
	s.mu.Lock()
	was := wire.SplitHashes(old.GetContent().GetHashes())
	for i, hash := range wire.SplitHashes(op.Content.GetHashes()) {
		if i >= len(was) || hash == was[i] {
			continue
		}
		if ranges, total := blockcodec.Diff(s.blocks[was[i]], s.blocks[hash]); total < wire.MaxSmallBytes/8 {
			s.patches[hash] = blockcodec.EncodePatch(hash, s.blocks[hash], was[i], ranges)
		}
	}
	s.mu.Unlock()
	s.commit(device, &wire.CommitRequest{Ops: []*wire.Op{op}})
}

// move is a rename on the peer, which last saw old.
func (s *servers) move(old published, to string) {
	op := s.opFor(old, to, nil)
	op.Verb = wire.Op_MOVE
	s.commit(peerName, &wire.CommitRequest{Ops: []*wire.Op{op}})
}

func (s *servers) mkdir(name string) {
	op := s.opFor(published{}, name, []byte{})
	op.Kind, op.Content, op.Attributes.Mode = wire.Kind_DIRECTORY, nil, 0o755
	s.commit(peerName, &wire.CommitRequest{Ops: []*wire.Op{op}})
}
