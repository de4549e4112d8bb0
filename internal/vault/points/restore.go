package points

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"vouch/internal/vault"
	"vouch/internal/wire"
)

// Point is a restore point, for reading.
type Point struct {
	*wire.RestorePoint
	Store Store
	// AtOnce is how many notes are read together. Zero reads them in turn.
	AtOnce int
}

// ErrNone means that the vault has no point to restore.
var ErrNone = errors.New("the vault has no restore point")

// Find returns the last owner's newest point that is no later than a time. It names the damaged ones that it stepped over.
func Find(ctx context.Context, v *vault.Vault, timeNs int64) (_ *Point, skipped []string, _ error) {
	ids, err := List(ctx, v)
	if err != nil {
		return nil, nil, err
	}
	slices.SortFunc(ids, func(a, b ID) int {
		if b.before(a) {
			return -1
		}
		return 1
	})
	for _, id := range ids {
		if id.TimeNs > timeNs {
			continue
		}
		p, err := Open(ctx, v, id)
		if !errors.Is(err, vault.ErrDamaged) {
			return p, skipped, err
		}
		skipped = append(skipped, id.Name())
	}
	if len(ids) > 0 && len(skipped) == 0 {
		return nil, nil, fmt.Errorf("%w from then: its oldest is of %v", ErrNone, ids[len(ids)-1].Time())
	}
	return nil, skipped, ErrNone
}

// Open reads one point's own note.
func Open(ctx context.Context, v *vault.Vault, id ID) (*Point, error) {
	p := &Point{RestorePoint: &wire.RestorePoint{}, Store: Store{v, id.Owner}}
	return p, p.Store.get(ctx, id.Name(), p.RestorePoint)
}

// ID is the point's.
func (p *Point) ID() ID { return ID{p.Store.Owner, p.TimeNs} }

// Claim takes the vault over, so that nothing which the point needs is deleted from then on.
func (p *Point) Claim(ctx context.Context, self vault.Owner) error {
	if err := p.Store.Vault.Claim(ctx, self); err != nil {
		return err
	} else if err := p.Store.Vault.Check(ctx, self); err != nil {
		return err
	}
	// A horizon that rules nothing out, so that an empty mount point cannot pass for a vault that has none.
	if err := p.Store.Vault.PutNote(ctx, ID{TimeNs: 1}.horizon(), nil); err != nil {
		return err
	}
	earliest, err := horizon(ctx, p.Store.Vault)
	if err == nil && earliest == (ID{}) {
		return fmt.Errorf("%w at %s", vault.ErrEmpty, p.Store.Vault.Place)
	} else if err == nil && p.ID().before(earliest) {
		return fmt.Errorf("the restore point of %v has been dropped meanwhile", p.ID().Time())
	}
	return err
}

// Scan visits a group's keys and values in order, until visit returns false. It holds the chain's changes in memory.
func (p *Point) Scan(ctx context.Context, group uint32, visit func(key, value []byte) bool) error {
	chain := p.Control
	if group != wire.ControlGroup {
		shard, err := p.Store.ShardPoint(ctx, group, p.Shards[group-1])
		if err != nil {
			return err
		}
		chain = shard.Chain
	}
	changed, err := p.changes(ctx, group, chain)
	if err != nil {
		return err
	}
	going := true
	// upTo visits the changes through a key, or all for nil, and reports whether that was one of them.
	upTo := func(key []byte) (replaced bool) {
		for ; going && len(changed) > 0 && (key == nil || bytes.Compare(changed[0].key(), key) <= 0); changed = changed[1:] {
			c := changed[0]
			going, replaced = c.of.Absent[c.at] || visit(c.key(), c.of.Values[c.at]), bytes.Equal(c.key(), key)
		}
		return replaced
	}
	err = p.eachNote(ctx, group, chain.GetBase(), func(e *wire.Entries) bool {
		for i := 0; going && i < len(e.Keys); i++ {
			if !upTo(e.Keys[i]) && going {
				going = visit(e.Keys[i], e.Values[i])
			}
		}
		return going
	})
	if err == nil {
		upTo(nil)
	}
	return err
}

type change struct {
	of       *wire.Entries
	at, note int32
}

func (c change) key() []byte { return c.of.Keys[c.at] }

// changes returns the last of each key's, in order.
func (p *Point) changes(ctx context.Context, group uint32, chain *wire.Chain) (all []change, _ error) {
	note := int32(0)
	err := p.eachNote(ctx, group, chain.GetChanges(), func(e *wire.Entries) bool {
		for at := range e.Keys {
			all = append(all, change{e, int32(at), note})
		}
		note++
		return true
	})
	slices.SortFunc(all, func(a, b change) int {
		if order := bytes.Compare(a.key(), b.key()); order != 0 {
			return order
		}
		return int(b.note - a.note)
	})
	return slices.CompactFunc(all, func(a, b change) bool { return bytes.Equal(a.key(), b.key()) }), err
}

// together calls read for 0 to n-1.
func (p *Point) together(n int, read func(int) error) error {
	if n == 1 {
		return read(0)
	}
	var reads errgroup.Group
	for i := range n {
		reads.Go(func() error { return read(i) })
	}
	return reads.Wait()
}

func (p *Point) eachNote(ctx context.Context, group uint32, names []string, visit func(*wire.Entries) bool) error {
	for some := range slices.Chunk(names, max(1, p.AtOnce)) {
		notes := make([]wire.Entries, len(some))
		if err := p.together(len(some), func(i int) error { return p.Store.get(ctx, p.Store.groupDir(group)+"/"+some[i], &notes[i]) }); err != nil {
			return err
		}
		for i := range notes {
			if !visit(&notes[i]) {
				return nil
			}
		}
	}
	return nil
}

// Adopt tells a restored shard where its last blocks are, which lets its keeper begin. It may be
// repeated, and counts the objects that it could not read.
func (p *Point) Adopt(ctx context.Context, shard uint32, tell func(*wire.VaultCommand) error) (damaged uint64, _ error) {
	v := p.Store.Vault
	point, err := p.Store.ShardPoint(ctx, shard, p.Shards[shard-1])
	if err != nil {
		return 0, err
	}
	for some := range slices.Chunk(point.Uploads, max(1, p.AtOnce)) {
		uploads := make([]*wire.VaultUpload, len(some))
		if err := p.together(len(some), func(i int) error {
			records, err := v.Records(ctx, shard, some[i].Id, some[i].Size)
			if err == nil {
				uploads[i] = &wire.VaultUpload{Id: some[i].Id, Size: some[i].Size, Records: records}
			} else if !errors.Is(err, vault.ErrDamaged) {
				return err
			}
			return nil
		}); err != nil {
			return 0, err
		}
		uploads = slices.DeleteFunc(uploads, func(u *wire.VaultUpload) bool { return u == nil })
		damaged += uint64(len(some) - len(uploads))
		if err := tell(&wire.VaultCommand{Shard: shard, Vault: v.ID(), Adopt: uploads}); err != nil {
			return 0, err
		}
	}
	if damaged > 0 { // Unless the whole vault is away.
		if _, err := v.Owner(ctx); err != nil {
			return 0, err
		}
	}
	return damaged, tell(&wire.VaultCommand{Shard: shard, Vault: v.ID(), Adopted: &v.Place})
}
