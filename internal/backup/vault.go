package backup

import (
	"bytes"
	"context"
	"iter"
	"time"

	"vouch/internal/meta/pages"
	"vouch/internal/vault/points"
	"vouch/internal/wire"
)

// notesAtOnce hides the store's delay.
const notesAtOnce = 8

// FromVault returns a restore point of a cluster as a Source. Its blocks stay in the vault until they are recalled.
func FromVault(p *points.Point, cluster []byte) Source {
	p.AtOnce = notesAtOnce
	return vaulted{p, cluster}
}

type vaulted struct {
	*points.Point
	cluster []byte
}

func (v vaulted) About() About {
	return About{
		Name: "that restore point", Cluster: v.cluster, Began: time.Unix(0, v.WholeNs).UTC(), Groups: len(v.Shards) + 1, FromVault: true,
		Hash: wire.Sum(append(v.Store.Vault.ID(), v.ID().Name()...)),
	}
}

func (v vaulted) Scan(ctx context.Context, group uint32, lower, upper []byte, use func(iter.Seq[pages.Entry], func() error) error) error {
	var failure error
	return use(func(yield func(pages.Entry) bool) {
		failure = v.Point.Scan(ctx, group, func(key, value []byte) bool {
			return bytes.Compare(key, lower) < 0 || bytes.Compare(key, upper) < 0 && yield(pages.Entry{Key: key, Value: value})
		})
	}, func() error { return failure })
}

func (v vaulted) Finish(ctx context.Context, cluster Cluster, _ *Progress) (lacking uint64, _ error) {
	for i, ref := range v.Shards {
		damaged, err := v.Adopt(ctx, uint32(i+1), func(command *wire.VaultCommand) error {
			_, err := ask(ctx, func(ctx context.Context) (*wire.VaultState, error) { return cluster.Meta.ChangeVault(ctx, command) })
			return err
		})
		if err != nil {
			return 0, err
		}
		lacking += damaged + ref.Lacks
	}
	return lacking, nil
}
