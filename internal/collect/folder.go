package collect

import (
	"context"
	"slices"

	"vouch/internal/wire"
)

// Folder is Whole for one folder's garbage, however new. Other folders' uploads are not disturbed.
func (c Collector) Folder(ctx context.Context, folder uint64) (Report, error) {
	return c.sweepFolder(ctx, folder, 0)
}

// Erase is Folder, but leaves no byte of that garbage in any pack of a server that it reaches.
func (c Collector) Erase(ctx context.Context, folder uint64) (Report, error) {
	return c.sweepFolder(ctx, folder, folder)
}

func (c Collector) sweepFolder(ctx context.Context, folder, erase uint64) (Report, error) {
	r, err := c.begin(ctx, 0)
	if err != nil {
		return Report{}, err
	}
	r.only, r.erase = folder, erase
	return r.sweep(ctx)
}

// chosen leaves out the keys that the round is not about.
func (r *round) chosen(keys []wire.BlockKey) []wire.BlockKey {
	return slices.DeleteFunc(slices.Clone(keys), func(key wire.BlockKey) bool { return r.only != 0 && key.Folder != r.only })
}

// Plus returns what two collections did together.
func (r Report) Plus(other Report) Report {
	unreachable := append(append([]string{}, r.Unreachable...), other.Unreachable...)
	slices.Sort(unreachable)
	return Report{Examined: r.Examined + other.Examined, DeletedCopies: r.DeletedCopies + other.DeletedCopies, FreedBytes: r.FreedBytes + other.FreedBytes, Unreachable: slices.Compact(unreachable)}
}
