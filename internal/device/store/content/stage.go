package content

import (
	"context"
	"sync"

	"vouch/internal/device/store/record"
	"vouch/internal/wire"
)

// Stage is a download begun before anyone knows which revision it is for. Like
// any unfinished download, it does not survive a restart.
type Stage struct {
	draft    *Draft
	name     Name
	arrivals arrivals

	mu     sync.Mutex
	blocks map[int]staged // What each position is known to hold.
}

type staged struct {
	hash wire.Hash
	size int
}

// Stage starts an empty one. End it with Finish or Discard.
func (s *Store) Stage(name Name) (*Stage, error) {
	draft, err := s.beginWhole(&record.Draft{Label: name.label(), Download: true})
	if err != nil {
		return nil, err
	}
	return &Stage{draft: draft, name: name, arrivals: arrivals{draft: draft, folder: name.Folder}, blocks: map[int]staged{}}, nil
}

// Fetch gets a block and writes it in its place.
func (st *Stage) Fetch(ctx context.Context, block int, hash wire.Hash, size int) error {
	if hash == zeroBlock() {
		return nil
	}
	d, start := st.draft, blockStart(block)
	data, _, err := d.v.store.fetch(ctx, st.name, &wire.Content{Size: uint64(size), Hashes: hash[:]}, 0)
	if err != nil {
		return err
	}
	// The draft's lock orders two blocks for one place, so the note is made under it.
	err = d.change(ctx, start, start+int64(size), func(ctx context.Context) error {
		err := d.write(ctx, data, start)
		st.mu.Lock()
		defer st.mu.Unlock()
		if st.blocks[block] = (staged{hash, size}); err != nil {
			delete(st.blocks, block)
		}
		return err
	})
	if err == nil {
		d.v.writeOutSoon(block)
		st.arrivals.add(block, hash, size)
	}
	return err
}

// Block returns a staged block, checked against its hash, for a download that does not adopt the stage.
func (st *Stage) Block(hash wire.Hash, size int) ([]byte, bool) {
	if st == nil {
		return nil, false
	}
	for block, held := range st.blocks {
		if held == (staged{hash, size}) {
			data := make([]byte, size)
			_, err := st.draft.ReadAt(offline, data, blockStart(block))
			return data, err == nil && wire.Sum(data) == hash
		}
	}
	return nil, false
}

// Finish makes the stage a version of want, fetching the blocks that are absent
// or differ. Neither it nor Block may overlap a Fetch.
func (st *Stage) Finish(ctx context.Context, name Name, want *wire.Content, inline []*wire.Block) (*Version, error) {
	dl, size := &download{Draft: st.draft, name: name, want: want, inline: inline}, int64(want.Size)
	defer st.arrivals.end()
	dl.Rename(name)
	err := dl.eachBlock(ctx, func(ctx context.Context, block int) error {
		if st.blocks[block] == (staged{want.BlockHash(block), want.BlockLength(block)}) {
			return nil
		}
		return dl.block(ctx, block)
	})
	if err == nil {
		err = dl.Truncate(ctx, size)
	}
	if err != nil {
		return nil, err
	}
	dl.v.mu.Lock()
	defer dl.v.mu.Unlock()
	return dl.sealAs(want), nil
}

// Discard frees the stage. After a successful Finish it does nothing.
func (st *Stage) Discard() {
	st.arrivals.end()
	st.draft.Discard()
}
