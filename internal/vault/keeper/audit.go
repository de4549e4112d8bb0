package keeper

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
	"vouch/internal/wire"
)

const (
	// An audit's page is shorter if each object is read, so that uploads get their turn.
	listedAtOnce, readAtOnce = 1000, 128
	sampleOneIn              = 1000
)

// audit compares a page of the bucket with the shard's rows. This keeper shelves nothing meanwhile, and
// the findings count only if no other has, so an object that has a row and is not listed is missing.
func (k *Keeper) audit(ctx context.Context, s *wire.VaultState) error {
	a := s.Audit
	if a.After == "" {
		if some, err := k.forgetGone(ctx); some || err != nil {
			return err
		}
		err := k.checkPoint(ctx, s.Point, a.ReadAll)
		if err == nil && k.Shard == Chief {
			err = k.checkRestorePoint(ctx, a.ReadAll)
		}
		if err != nil {
			return err
		}
	}
	limit := uint32(listedAtOnce)
	if a.ReadAll {
		limit = readAtOnce
	}
	limit = cmp.Or(k.Page, limit)
	listed, err := k.Vault.Objects(ctx, k.Shard, a.After, int(limit))
	if err != nil {
		return err
	}
	rows, err := k.query(ctx, &wire.VaultQuery{Kind: wire.VaultQuery_OBJECTS, After: a.After, Limit: limit})
	if err != nil {
		return err
	}
	findings, present := compare(listed, rows.Objects, int(limit), a.Purged)
	bad := make([]bool, len(present))
	if err := each(k.Slots, len(present), func(i int) (err error) {
		// Each audit has another sample, so that all are read in time.
		if o := present[i]; a.ReadAll || (o.Id.Term.Number+o.Id.Number)%sampleOneIn == a.Number%sampleOneIn {
			err = k.Vault.Read(ctx, k.Shard, o.Id, o.Size, func(wire.BlockKey, []byte) {})
		}
		if bad[i] = errors.Is(err, vault.ErrDamaged); bad[i] {
			return nil
		}
		return err
	}); err != nil {
		return err
	}
	for i, o := range present {
		if bad[i] {
			findings.Damaged = append(findings.Damaged, o.Id)
		}
	}
	// After the listing: what is absent from an empty mount point is not missing, nor is a new owner's object a stray.
	if err := k.check(ctx); err != nil {
		return err
	}
	return k.tell(ctx, &wire.VaultCommand{Findings: findings})
}

// forgetGone passes the first retired objects if they have been deleted already, in a history that the shard has lost.
func (k *Keeper) forgetGone(ctx context.Context) (some bool, _ error) {
	page, err := k.query(ctx, &wire.VaultQuery{Kind: wire.VaultQuery_RETIRED, DueNs: math.MaxInt64, Limit: movedAtOnce})
	if err != nil {
		return false, err
	}
	gone := make([]bool, len(page.Objects)+1)
	err = each(k.Slots, len(page.Objects), func(i int) (err error) {
		gone[i], err = k.Vault.IsGone(ctx, k.Shard, page.Objects[i].Id)
		return err
	})
	if n := slices.Index(gone, false); err == nil && n > 0 {
		return true, k.tell(ctx, &wire.VaultCommand{Deleted: page.State.Deleted + uint64(n)})
	}
	return false, err
}

// compare takes a page of each side, and goes as far as both are whole. It also returns the live objects that seem sound.
func compare(listed []bucket.Object, rows []*wire.VaultObject, limit int, purged []uint64) (f *wire.VaultFindings, present []*wire.VaultObject) {
	f = &wire.VaultFindings{}
	if len(listed) == limit {
		f.Through = listed[limit-1].Name
	}
	within := func(name string) bool { return f.Through == "" || name <= f.Through }
	if len(rows) == limit && within(rows[limit-1].Id.Name()) {
		f.Through = rows[limit-1].Id.Name()
	}
	sizes := map[string]int64{}
	for _, found := range listed {
		sizes[found.Name] = found.Size
	}
	for _, o := range rows {
		name := o.Id.Name()
		size := sizes[name]
		if delete(sizes, name); !within(name) || o.LiveBytes == 0 {
			continue
		}
		if f.Objects++; size != int64(o.Size) {
			f.Damaged = append(f.Damaged, o.Id)
		} else if !o.Damaged {
			present = append(present, o)
		}
		if slices.ContainsFunc(o.DeadFolders, func(folder uint64) bool { return slices.Contains(purged, folder) }) {
			f.Unerased = append(f.Unerased, o.Id)
		}
	}
	for _, found := range listed {
		if _, stray := sizes[found.Name]; stray && within(found.Name) {
			if id := wire.ParseObjectID(found.Name); id != nil { // Any other file is somebody else's.
				f.Strays = append(f.Strays, &wire.VaultObject{Id: id, Size: uint32(found.Size)})
			}
		}
	}
	return f, present
}
