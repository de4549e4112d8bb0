package points

import (
	"context"
	"errors"
	"slices"

	"vouch/internal/vault"
	"vouch/internal/wire"
)

const (
	// A new base is begun once the changes outweigh the last, or would take a restore too much memory.
	leastChanges, mostChanges = 256 << 10, 128 << 20
	// noteWeight keeps a chain of tiny changes short, since every point lists it.
	noteWeight = 4 << 10
	// pagesAtOnce lets uploads have their turn.
	pagesAtOnce = 16
)

// Groups is the part of metaclient.Client that a Follower uses.
type Groups interface {
	State(context.Context, *wire.StateRequest) (*wire.StatePage, error)
}

// Follower copies one group's state as package changes describes. It is for one goroutine, and outlasts any failure.
type Follower struct {
	Store  Store
	Groups Groups
	Group  uint32
	// Limit, if set, lowers the size of a page, and how much must change before a new base.
	Limit uint32

	chain *wire.Chain // Nil until a base is whole.
	next  *wire.Chain // The base that is being copied,
	after []byte      // and how far that has got.
	seen  *wire.HistoryMark
	asks  *wire.StateRequest // For the next changes.
}

// Resume goes on from a chain, or begins anew from nil.
func (f *Follower) Resume(chain *wire.Chain) {
	if f.chain, f.next, f.after, f.seen, f.asks = chain.CloneVT(), nil, nil, chain.GetMark(), nil; chain != nil {
		f.asks = &wire.StateRequest{Since: chain.Mark.GetIndex()}
	}
}

// Copying reports that a base is under way.
func (f *Follower) Copying() bool { return f.next != nil }

func (f *Follower) wantsBase() bool {
	least := uint64(leastChanges)
	if f.Limit != 0 {
		least = 8 * noteWeight
	}
	return f.chain == nil || f.chain.ChangeBytes > min(mostChanges, max(least, f.chain.BaseBytes))
}

func (f *Follower) read(ctx context.Context, request *wire.StateRequest) (*wire.StatePage, error) {
	request.Group, request.Seen, request.Limit = f.Group, f.seen, f.Limit
	page, err := f.Groups.State(ctx, request)
	if err != nil {
		return nil, err
	} else if f.seen = page.Mark; page.Gap {
		f.Resume(nil)
		return nil, nil
	}
	return page, nil
}

// Copy does some of a new base, if one is due. Notes are dated by timeNs, which never goes back.
func (f *Follower) Copy(ctx context.Context, timeNs int64) error {
	for range pagesAtOnce {
		if !f.Copying() && !f.wantsBase() {
			break
		}
		page, err := f.read(ctx, &wire.StateRequest{After: f.after})
		if page == nil {
			return err
		}
		name, err := f.Store.add(ctx, f.Group, timeNs, page.Entries)
		if err != nil {
			return err
		}
		if f.next == nil {
			f.next = &wire.Chain{StartNs: timeNs}
		}
		if f.asks == nil {
			f.asks = &wire.StateRequest{Since: page.Mark.Index}
		}
		f.next.Base, f.next.BaseBytes = append(f.next.Base, name), f.next.BaseBytes+uint64(page.Entries.SizeVT())
		if f.after = page.After; len(f.after) == 0 {
			f.chain, f.next = f.next, nil
			break
		}
	}
	return nil
}

// Cut copies the changes. It returns the group as it is now, and the last page, or nil if it has yet to catch up.
func (f *Follower) Cut(ctx context.Context, timeNs int64) (*wire.Chain, *wire.StatePage, error) {
	for n := 0; n < pagesAtOnce && f.chain != nil; n++ {
		page, err := f.read(ctx, f.asks.CloneVT())
		if page == nil {
			return nil, nil, err
		}
		if len(page.Entries.GetKeys()) > 0 {
			name, err := f.Store.add(ctx, f.Group, timeNs, page.Entries)
			if err != nil {
				return nil, nil, err
			}
			for _, c := range []*wire.Chain{f.chain, f.next} {
				if c != nil {
					c.Changes, c.ChangeBytes = append(c.Changes, name), c.ChangeBytes+uint64(page.Entries.SizeVT())+noteWeight
				}
			}
		}
		if len(page.After) > 0 {
			f.asks = &wire.StateRequest{Since: f.asks.Since, Through: page.Through, After: page.After}
		} else if f.asks = (&wire.StateRequest{Since: page.Through}); page.Through == page.Mark.Index {
			f.chain.Mark = page.Mark
			return f.chain.CloneVT(), page, nil
		}
	}
	return nil, nil, nil
}

// Sound reports whether each of a chain's notes is there, and with read set, whether it opens.
func (s Store) Sound(ctx context.Context, group uint32, chain *wire.Chain, read bool) (bool, error) {
	listed := map[string]bool{}
	err := each(ctx, s.Vault, s.groupDir(group), func(name string) { listed[name] = true })
	for _, name := range slices.Concat(chain.GetBase(), chain.GetChanges()) {
		if name = s.groupDir(group) + "/" + name; err == nil && !listed[name] {
			return false, nil
		} else if err == nil && read {
			_, err = s.Vault.Note(ctx, name)
		}
	}
	if errors.Is(err, vault.ErrDamaged) {
		return false, nil
	}
	return err == nil, err
}
