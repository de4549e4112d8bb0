package supply

import (
	"context"
	"slices"
	"sync/atomic"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/fetch"
	"vouch/internal/device/rules/lately"
	"vouch/internal/device/store/content"
	"vouch/internal/wire"
)

// WithoutFetch makes any need for the network an error.
func WithoutFetch(ctx context.Context) context.Context {
	return context.WithValue(ctx, content.NoFetchKey{}, true)
}

func mayFetch(ctx context.Context) bool { return ctx.Value(content.NoFetchKey{}) == nil }

// Sources is what a download knows about where its blocks can be had.
type Sources struct {
	Want, Have *wire.Content
	Fetched    atomic.Int64       // Bytes so far, for progress.
	Base       *content.Version   // The entry's own bytes. May be nil.
	Donors     []*content.Version // Other files here that hold some of its blocks.
	Inline     []*wire.Block      // If these are set, no others are needed.

	large   *large           // Nil for a download of one block, or from an update.
	stages  []*content.Stage // They have some of its blocks, but cannot become it.
	shifted fetch.Shifted
	equals  *equals   // Nil unless its file lacks the bytes: in a repair, an equal file may be the damaged one.
	fetches []*shared // Under the lock of equals.
}

type sourcesKey struct{}

// Within has the fetches under a context use these. Any other fetch is taken for a program's read.
func (from *Sources) Within(ctx context.Context) context.Context {
	return context.WithValue(ctx, sourcesKey{}, from)
}

// TakeInline reports whether an update has brought all that some content lacks of the wanted one.
func (from *Sources) TakeInline(inline fetch.Inline, have *wire.Content) (all bool) {
	from.Inline, all = inline.Between(have, from.Want)
	return all
}

// Close closes the base and the donors.
func (from *Sources) Close() {
	if from.equals != nil {
		from.equals.endAllOf(from)
	}
	for _, version := range append(from.Donors, from.Base) {
		if version != nil {
			version.Close()
		}
	}
}

// Fetch gets a block for the content store, with the core unlocked.
func (s *Supply) Fetch(ctx context.Context, name content.Name, hash wire.Hash, size int) ([]byte, error) {
	if s.isRebuilding(name.Folder) {
		if data, err := s.fetchInRebuild(ctx, name, hash, size); data != nil || err != nil {
			return data, err
		}
	}
	key := wire.BlockKey{Folder: name.Folder, Hash: hash}
	from, downloading := ctx.Value(sourcesKey{}).(*Sources)
	if !downloading {
		return s.fetch(ctx, nil, key, size)
	} else if err := from.large.mayGoOn(); err != nil {
		return nil, err
	}
	return s.fetchOnce(ctx, from, key, size)
}

// fetch asks the servers for a download, or with no sources for a program.
func (s *Supply) fetch(ctx context.Context, from *Sources, key wire.BlockKey, size int) (data []byte, _ error) {
	if !mayFetch(ctx) {
		return nil, content.ErrNoFetch
	}
	hash, request := key.Hash, &wire.GetBlockRequest{Folder: key.Folder, Hash: key.Hash[:], Size: uint32(size)}
	readBase := func(base wire.Hash) []byte {
		data, _ := s.readBlock(from.Base, base)
		return data
	}
	if from != nil {
		defer func() { from.Fetched.Add(int64(len(data))) }()
		if servers, givesParts := s.remote.(fetch.Parts); givesParts {
			if data := from.shifted.Block(ctx, servers, key.Folder, from.Have, from.Want, hash, readBase); data != nil {
				return data, nil
			}
		}
		request.Base = fetch.LikelyBase(from.Have, from.Want, hash)
		ctx = fetch.First(ctx, from.Want.GetSize() > 0 && from.Want.BlockHash(0) == hash)
	} else {
		s.Space.NoteStreamed(size)
		ctx = fetch.Awaited(ctx)
	}
	return fetch.Block(ctx, s.Search.Block, request, readBase)
}

func (s *Supply) fromThisDisk(from *Sources, key wire.BlockKey, size int) []byte {
	for _, stage := range from.stages {
		if data, ok := stage.Block(key.Hash, size); ok {
			return data
		}
	}
	if data := from.large.take(key.Hash); data != nil {
		return data
	} else if data, ok := s.Store.Arrived(key); ok {
		return data
	}
	for _, donor := range slices.Concat(from.Donors, from.large.lent()) { // Last, since a download that ends lends before it stops having arrivals.
		if data, ok := s.readBlock(donor, key.Hash); ok {
			return data
		}
	}
	if from.equals != nil && lately.IsWorth(size) {
		return s.fromSmallFile(key)
	}
	return nil
}

// FetchPart is Fetch for a part of a block. It leaves a file that is being downloaded to that, and a rebuild to look on the disk first.
func (s *Supply) FetchPart(ctx context.Context, request *wire.PartRequest) (part *wire.Part) {
	if servers, givesParts := s.remote.(fetch.Parts); givesParts && !s.isRebuilding(request.Folder) && fetch.PatienceOf(ctx) != fetch.Arriving && s.core.Connected() {
		part, _ = servers.Part(fetch.Impatient.With(ctx), request) // Asking for the whole block waits, or says what is wrong.
	}
	return part
}

func (s *Supply) readBlock(version *content.Version, hash wire.Hash) ([]byte, bool) {
	i := entry.IndexOfBlock(version.Manifest().Content, hash)
	if i < 0 {
		return nil, false
	}
	data, err := version.Block(s.core.LocalContext(), i)
	return data, err == nil
}
