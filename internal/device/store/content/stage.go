package content

import (
	"context"
	"sync"

	"vouch/internal/device/store/record"
	"vouch/internal/wire"
)

// Stage is an unfinished download, which may begin before anyone knows which revision it is for.
// It outlasts any failure to finish it. After a restart Config.Unfinished is offered its file.
type Stage struct {
	draft    *Draft
	name     Name
	arrivals arrivals
	// An overlay suits only the revision that it was begun for.
	onlyFor   *wire.Content
	inherited int64

	mu     sync.Mutex
	blocks map[int]staged // What each position is known to hold.
}

type staged struct {
	hash wire.Hash
	size int
}

// Stage starts an empty one. End it with Discard, after Finish or without.
func (s *Store) Stage(name Name) (*Stage, error) { return s.StageFor(name, nil, nil, false) }

// StageFor starts one that overlays base, if want has most of its blocks or is known to change little in each.
func (s *Store) StageFor(name Name, want *wire.Content, base *Version, changesLittle bool) (st *Stage, err error) {
	st, state := &Stage{name: name, blocks: map[int]staged{}}, &record.Draft{Label: name.label(), Download: true}
	if base == nil || base.Unhashed() || base.Manifest().Partial || !changesLittle && !MostlyUnchanged(base.content, want) {
		st.draft, err = s.beginWhole(state)
	} else if st.draft, err = s.beginOverlay(state, base); err == nil {
		st.onlyFor, st.inherited = want, st.draft.Size()
	}
	if err != nil {
		return nil, err
	}
	st.arrivals.draft, st.arrivals.folder = st.draft, name.Folder
	if st.onlyFor != nil && st.inherited != int64(want.Size) { // Cutting at a page boundary spares reading a last page that is about to change.
		st.inherited = pageFloor(min(st.inherited, int64(want.Size)))
		if err := st.draft.Truncate(offline, st.inherited); err != nil {
			st.Discard()
			return nil, err
		}
	}
	return st, nil
}

// Holds returns how many of want's bytes are in their places, and whether Finish could make the stage that revision.
func (st *Stage) Holds(want *wire.Content, base *Version) (bytes int64, suits bool) {
	for block, held := range st.blocks {
		if hasBlock(want, block, held.hash) {
			bytes += int64(held.size)
		}
	}
	if st.onlyFor == nil || base == nil {
		return bytes, st.onlyFor == nil
	}
	st.draft.v.mu.RLock()
	defer st.draft.v.mu.RUnlock()
	was, is := manifestOf(st.draft.v.state.Base), base.Manifest()
	return bytes, st.onlyFor.EqualVT(want) && was.Body == is.Body && was.Content.EqualVT(is.Content)
}

func (st *Stage) note(block int, held staged) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.blocks[block] = held
}

func (st *Stage) has(block int, held staged) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.blocks[block] == held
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
		st.note(block, staged{})
		err := d.write(ctx, data, start)
		if err == nil {
			st.note(block, staged{hash, size})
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

// Finish makes the stage a version of want, as Download does, getting the blocks that are absent
// or differ. Neither it, Block nor Holds may overlap a Fetch.
func (st *Stage) Finish(ctx context.Context, name Name, want *wire.Content, base *Version, inline []*wire.Block) (*Version, error) {
	dl, size := &download{Draft: st.draft, name: name, want: want, inline: inline, inherited: st.inherited}, int64(want.Size)
	if base != nil && !base.Unhashed() {
		defer base.Retain().Close()
		dl.base, dl.local = base, make(map[wire.Hash]int, blockCount(base.content))
		for block := range blockCount(base.content) {
			dl.local[base.content.BlockHash(block)] = block
		}
	}
	if name != st.name {
		st.name = name
		dl.Rename(name)
	}
	err := dl.eachBlock(ctx, func(ctx context.Context, block int) error {
		wanted := staged{want.BlockHash(block), want.BlockLength(block)}
		if dl.isInherited(block) || st.has(block, wanted) {
			return nil
		}
		st.note(block, staged{})
		err := dl.block(ctx, block)
		if err == nil {
			st.note(block, wanted)
			st.arrivals.add(block, wanted.hash, wanted.size)
		}
		return err
	})
	if err == nil {
		err = dl.Truncate(ctx, size)
	}
	if err != nil {
		return nil, err
	}
	dl.v.mu.Lock()
	defer dl.v.mu.Unlock()
	return dl.sealAs(dl.v.describe(want)), nil
}

// Discard frees the stage. After a successful Finish it only stops lending its blocks.
func (st *Stage) Discard() {
	st.arrivals.end()
	st.draft.Discard()
}
