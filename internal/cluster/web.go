package cluster

import (
	"context"

	"vouch/internal/wire"
)

// SetSharing is Change for a folder's policy on links.
func (a *Admin) SetSharing(ctx context.Context, policy *wire.Sharing) error {
	a.HandBack(ctx)
	policy.DecidedNs = 0
	err := a.Meta.ChangeWeb(ctx, &wire.WebChange{Sharing: policy})
	if err == nil {
		a.keepDecisions(ctx)
	}
	return err
}

func (a *Admin) repeatSharing(ctx context.Context, all []*wire.Decision) error {
	latest := map[uint64]*wire.Sharing{}
	for _, d := range all {
		if d.Sharing.GetDecidedNs() > latest[d.Sharing.GetFolder()].GetDecidedNs() {
			latest[d.Sharing.Folder] = d.Sharing
		}
	}
	for _, policy := range latest {
		if err := a.Meta.ChangeWeb(ctx, &wire.WebChange{Sharing: policy}); err != nil {
			return err
		}
	}
	return nil
}
