package cluster

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"vouch/internal/wire"
)

func purgeAction(path string) string {
	return fmt.Sprintf("purge %.*s", longestError, strconv.Quote(path))
}

// outlast returns a context that ends some time after ctx does.
func outlast(ctx context.Context, by time.Duration) (context.Context, func()) {
	later, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(by, cancel) })
	return later, func() { stop(); cancel() }
}

// logInterruptedPurges logs those of a folder's that no order names, as when a command was killed just after its purge.
func (a *Admin) logInterruptedPurges(ctx context.Context, folder *wire.Folder) error {
	page, err := a.Meta.Snapshot(ctx, &wire.SnapshotRequest{Folder: folder.Id})
	if len(page.GetPurges()) == 0 {
		return err
	}
	logged := map[uint64]bool{}
	if _, err := a.decisionLog(ctx).Each(nil, func(page *wire.Decisions) error {
		for _, d := range page.All {
			for _, purge := range d.Order.GetPurges() {
				logged[purge.File] = true
			}
		}
		return nil
	}); err != nil {
		return err
	}
	for _, purge := range page.Purges {
		if logged[purge.File] || purge.Repeated || len(purge.Paths) == 0 {
			continue
		}
		order := &wire.Order{Folder: folder, Action: purgeAction(folder.Name + "/" + string(purge.Paths[len(purge.Paths)-1])), Purges: []*wire.Purge{purge}}
		if err := a.logOrder(ctx, order); err != nil {
			return err
		}
	}
	return nil
}

// formerHolders names the devices that the audit shows to have had a file, and that will not hear of its purge.
// It returns what it has found in a short time, since the purge waits.
func (a *Admin) formerHolders(ctx context.Context, p *Purge) []string {
	reading, cancel := context.WithTimeout(ctx, lookupPatience)
	defer cancel()
	had := map[string]bool{}
	_ = a.Meta.Deeds(reading, &wire.DeedsRequest{Folder: p.folder.Id, SinceNs: p.sinceNs, UntilNs: math.MaxInt64}, func(deeds []*wire.Deed) error {
		for _, deed := range deeds {
			if p.seqs[deed.Seq] {
				had[deed.Device] = true
			}
		}
		return nil
	})
	return slices.DeleteFunc(sortedNames(had), func(device string) bool {
		access, err := a.Meta.Access(ctx, &wire.AccessRequest{Device: device})
		return err != nil || !access.Device.GetRevoked() && slices.ContainsFunc(access.Grants, func(g *wire.Grant) bool { return g.Folder.Id == p.folder.Id })
	})
}
